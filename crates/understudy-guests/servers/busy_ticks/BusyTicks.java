import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Like busy_ticks.cpp. Usage: BusyTicks ROUNDS PORT */
public class BusyTicks {
  static long runRound(int round) {
    var cells = new HashMap<Integer, List<Integer>>();
    for (int index = 0; index < 1000; index++) {
      cells.computeIfAbsent((index * 7919 + round) % 97, cell -> new ArrayList<>()).add(index * 31 % 1009);
    }
    long total = 0;
    for (var cell : cells.entrySet()) {
      List<Integer> members = cell.getValue();
      Collections.sort(members);
      total += cell.getKey() * members.get(0) + members.get(members.size() - 1).toString().length();
    }
    return total;
  }

  static void receiveInputs(DatagramChannel channel) {
    try {
      while (true) channel.receive(ByteBuffer.allocate(64));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  public static void main(String[] arguments) throws IOException {
    int roundCount = Integer.parseInt(arguments[0]);
    var channel = DatagramChannel.open();
    channel.bind(new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[1])));
    SocketAddress player = channel.receive(ByteBuffer.allocate(64));
    new Thread(() -> receiveInputs(channel)).start();
    Executors.newScheduledThreadPool(1).scheduleAtFixedRate(() -> {}, 0, 10, TimeUnit.MILLISECONDS);
    for (long tick = 0, tickTime = System.nanoTime(); ; tick++) {
      tickTime = Math.max(tickTime + 1_000_000_000 / 30, System.nanoTime());
      LockSupport.parkNanos(tickTime - System.nanoTime());
      long total = 0;
      for (int round = 0; round < roundCount; round++) total += runRound(round);
      channel.send(ByteBuffer.wrap((tick + " " + total).getBytes()), player);
    }
  }
}
