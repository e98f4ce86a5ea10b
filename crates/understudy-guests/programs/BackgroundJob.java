import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Like background_job.c, with a thread that searches paths and runs streams. Usage: BackgroundJob ROUNDS PORT */
public class BackgroundJob {
  private static volatile int finishedCount, result;

  record Cell(int x, int y) {}

  static int findPathCost(int seed) {
    int size = 100;
    var costs = new HashMap<Integer, Integer>(Map.of(0, 0));
    var queue = new ArrayDeque<Cell>();
    for (Cell cell = new Cell(0, 0); cell != null; cell = queue.poll()) {
      int x = cell.x(), y = cell.y();
      for (int[] next : new int[][] {{x + 1, y}, {x - 1, y}, {x, y + 1}, {x, y - 1}}) {
        int u = next[0], v = next[1];
        int cost = costs.get(y * size + x) + 1 + ((u * 7919 ^ v * 104729 ^ seed) & 7);
        if (u < 0 || v < 0 || u >= size || v >= size) continue;
        if (cost >= costs.getOrDefault(v * size + u, 1 << 29)) continue;
        costs.put(v * size + u, cost);
        queue.add(new Cell(u, v));
      }
    }
    var names = IntStream.range(0, 4000).mapToObj(index -> "entity" + index * 7919 % 4000).sorted();
    var groups = Collectors.groupingBy(String::length, TreeMap::new, Collectors.counting());
    return costs.get(size * size - 1) + names.collect(groups).size();
  }

  static void runJob(int roundCount) {
    result = IntStream.range(0, roundCount).map(BackgroundJob::findPathCost).sum();
    finishedCount++;
  }

  public static void main(String[] arguments) throws IOException {
    var channel = DatagramChannel.open();
    channel.bind(new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[1])));
    channel.configureBlocking(false);
    ExecutorService worker = Executors.newSingleThreadExecutor();
    Runnable job = () -> runJob(Integer.parseInt(arguments[0]));
    SocketAddress player = null;
    for (long tickTime = System.nanoTime(); ; ) {
      tickTime += 1_000_000_000 / 30;
      LockSupport.parkNanos(tickTime - System.nanoTime());
      var input = ByteBuffer.allocate(64);
      SocketAddress sender = channel.receive(input);
      player = sender == null ? player : sender;
      worker.execute(input.flip().equals(ByteBuffer.wrap("job".getBytes())) ? job : () -> {});
      var update = ByteBuffer.wrap((finishedCount + " " + result).getBytes());
      if (player != null) channel.send(update, player);
    }
  }
}
