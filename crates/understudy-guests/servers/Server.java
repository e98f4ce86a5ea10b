import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * The tick server in Java. Its noise depends on identity hashes, and each tick leaves garbage. An
 * optional second argument is the number of entities on its heap.
 */
public final class Server {
    private static final long MODULUS = 1_000_000_007;

    private interface UpdateSender {
        void sendUpdate(byte[] update) throws IOException;
    }

    private record Player(UpdateSender sender, long inputCount, long inputDigest) {}

    private record Entity(String name, double[] position, long[] inventory) {}

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Map<Object, Player> players = new HashMap<>();
    private long tick;
    private long state;
    private final Random random = new Random();
    private final Entity[] entities;

    private Server(int entityCount) {
        entities = new Entity[entityCount];
        Arrays.setAll(entities, this::createEntity);
    }

    private Entity createEntity(int index) {
        long[] inventory = new long[16];
        Arrays.setAll(inventory, slot -> random.nextInt(16));
        return new Entity("entity " + index, new double[] {random.nextDouble(), 0, 0}, inventory);
    }

    /** In each tick, a tenth of the first twentieth of the entities is replaced. */
    private void replaceEntities() {
        for (int count = 0; count < entities.length / 200; count++) {
            int index = random.nextInt(entities.length / 20);
            entities[index] = createEntity(index);
        }
    }

    private synchronized void applyInput(Object source, String line, UpdateSender sender) {
        Player player = players.getOrDefault(source, new Player(sender, 0, 0));
        long digest = (player.inputDigest() * 31 + Long.parseLong(line.trim())) % MODULUS;
        players.put(source, new Player(sender, player.inputCount() + 1, digest));
    }

    private Void receiveDatagrams(DatagramSocket socket) throws IOException {
        while (true) {
            DatagramPacket packet = new DatagramPacket(new byte[64], 64);
            socket.receive(packet);
            SocketAddress address = packet.getSocketAddress();
            applyInput(address, new String(packet.getData(), 0, packet.getLength()),
                update -> socket.send(new DatagramPacket(update, update.length, address)));
        }
    }

    private Void receiveStream(Socket connection) throws IOException {
        try (connection) {
            connection.setTcpNoDelay(true);
            UpdateSender sender = connection.getOutputStream()::write;
            new BufferedReader(new InputStreamReader(connection.getInputStream()))
                .lines()
                .forEach(line -> applyInput(connection, line, sender));
        }
        return null;
    }

    private synchronized void runTick() {
        replaceEntities();
        long entropy = UUID.randomUUID().hashCode() + System.nanoTime() + new byte[256 << 10].hashCode();
        long noise = Math.floorMod(entropy, MODULUS);
        tick++;
        state = (state * 31 + noise) % MODULUS;
        for (Iterator<Player> iterator = players.values().iterator(); iterator.hasNext();) {
            Player player = iterator.next();
            String update = String.format("%d %d %d %d %d\n", tick, noise, state, player.inputCount(), player.inputDigest());
            try {
                player.sender().sendUpdate(update.getBytes());
            } catch (IOException error) {
                iterator.remove();
            }
        }
    }

    public static void main(String[] arguments) throws IOException {
        Server server = new Server(arguments.length > 1 ? Integer.parseInt(arguments[1]) : 0);
        int port = Integer.parseInt(arguments[0]);
        try (DatagramSocket socket = new DatagramSocket(port, InetAddress.getLoopbackAddress());
                ServerSocket listener = new ServerSocket(port, 1024, InetAddress.getLoopbackAddress())) {
            server.threads.submit(() -> server.receiveDatagrams(socket));
            Executors.newSingleThreadScheduledExecutor()
                .scheduleAtFixedRate(server::runTick, 0, 1_000_000_000 / 30, TimeUnit.NANOSECONDS);
            System.out.println("ready");
            while (true) {
                Socket connection = listener.accept();
                server.threads.submit(() -> server.receiveStream(connection));
            }
        }
    }
}
