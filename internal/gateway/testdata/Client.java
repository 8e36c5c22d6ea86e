import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.postgresql.util.PGobject;

/** Runs JDBC clients against the PG* environment until they have seen epoch 3, then prints the number of rows that they committed. */
public class Client {
  private static final int BATCH_SIZE = 3;

  public static void main(String[] arguments) throws Exception {
    List<FutureTask<Integer>> terminals = new ArrayList<>();
    for (int terminal : List.of(1, 2, 3, 4)) {
      FutureTask<Integer> task = new FutureTask<>(() -> runTerminal(terminal));
      terminals.add(task);
      new Thread(task).start();
    }
    int rowCount = 0;
    for (FutureTask<Integer> task : terminals) {
      rowCount += task.get();
    }
    System.out.println("processed: " + rowCount);
  }

  private static int runTerminal(int terminal) throws SQLException {
    String url = "jdbc:postgresql://%s:%s/%s?sslmode=require".formatted(System.getenv("PGHOST"), System.getenv("PGPORT"), System.getenv("PGDATABASE"));
    try (Connection connection = DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"))) {
      connection.createStatement().execute("SET app.terminal = " + terminal);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      checkQueryTimeout(connection);
      connection.setAutoCommit(false);
      PreparedStatement insert = connection.prepareStatement("INSERT INTO item VALUES (?)");
      PreparedStatement show = connection.prepareStatement(
          "SELECT current_setting('app.terminal') || current_setting('transaction_isolation'), current_setting('lagproof.epoch')");
      PreparedStatement typed = connection.prepareStatement("SELECT ?, set_region(?)");
      for (int rowCount = BATCH_SIZE; ; rowCount += BATCH_SIZE) {
        for (int index = 0; index < BATCH_SIZE; index++) {
          insert.setInt(1, terminal);
          insert.addBatch();
        }
        insert.executeBatch();
        ResultSet settings = show.executeQuery();
        settings.next();
        requireEqual(terminal + "repeatable read", settings.getString(1));
        checkTypesAndRegion(typed, "region" + terminal);
        connection.commit();
        if (System.getenv("POOL_MODE").equals("session")) {
          requireEqual("region" + terminal, queryRegion(connection));
        }
        if (settings.getString(2).equals("3")) {
          return rowCount;
        }
      }
    }
  }

  /** The driver caches the object ID of the enum, which differs between the sites. */
  private static void checkTypesAndRegion(PreparedStatement typed, String region) throws SQLException {
    PGobject mood = new PGobject();
    mood.setType("mood");
    mood.setValue("happy");
    typed.setObject(1, mood);
    typed.setString(2, region);
    ResultSet result = typed.executeQuery();
    result.next();
    requireEqual("happy", String.valueOf(result.getObject(1)));
  }

  private static String queryRegion(Connection connection) throws SQLException {
    ResultSet result = connection.createStatement().executeQuery("SHOW app.region");
    result.next();
    return result.getString(1);
  }

  private static void checkQueryTimeout(Connection connection) {
    String state = "no error";
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      statement.execute("SELECT pg_sleep(60)");
    } catch (SQLException exception) {
      state = exception.getSQLState();
    }
    requireEqual("57014", state);
  }

  private static void requireEqual(String expected, String actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected " + expected + ", got " + actual);
    }
  }
}
