"""The session's zone applies to a parameter of type timestamp.

Trigger: a JVM in Europe/Berlin passes a LocalDateTime. JDBC declares it as timestamp and appends
the JVM's offset, which PostgreSQL ignores for that type.
Expected: after SET timezone = 'UTC', 10:00 is stored as 10:00 UTC. In the Berlin session, the
repeated time 02:30 of 26 October 2025 is an error (PostgreSQL stores 01:30 UTC).
Got: 09:00 UTC, and 00:30 UTC without an error.
Control: the same local times as text without an offset. Needs a JDK and libpostgresql-jdbc-java.
"""

import subprocess

from harness import GATEWAY_PORT, Case, expect_equal, run_case

PROGRAM = """
import java.sql.*;
import java.time.*;

public class Main {
  static void printStoredTime(Connection connection, String text, boolean isControl) {
    try (var statement = connection.prepareStatement("UPDATE outage SET at = ? RETURNING at")) {
      statement.setObject(1, isControl ? text : LocalDateTime.parse(text),
                          isControl ? Types.OTHER : Types.TIMESTAMP);
      ResultSet rows = statement.executeQuery();
      rows.next();
      System.out.println(rows.getObject(1, OffsetDateTime.class));
    } catch (SQLException error) {
      System.out.println(error.getSQLState());
    }
  }

  public static void main(String[] arguments) throws SQLException {
    Connection connection = DriverManager.getConnection(arguments[0], "admin", arguments[1]);
    boolean isControl = Boolean.parseBoolean(arguments[2]);
    printStoredTime(connection, "2025-10-26T02:30", isControl);
    connection.createStatement().execute("SET timezone = 'UTC'");
    printStoredTime(connection, "2025-01-01T10:00", isControl);
  }
}
"""


def check_local_timestamps(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    password = cluster.start_gateway().rpartition("password=")[2]
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE outage (site int PRIMARY KEY, at timestamptz) WITH (site_column = site)")
    client.execute_sql("INSERT INTO outage VALUES (0, NULL)")
    source_file = case.root / "Main.java"
    source_file.write_text(PROGRAM)
    output = subprocess.check_output(
        [
            "java",
            "-Duser.timezone=Europe/Berlin",
            "-cp",
            "/usr/share/java/postgresql.jar",
            str(source_file),
            f"jdbc:postgresql://127.0.0.1:{GATEWAY_PORT}/site0",
            password,
            str(case.is_control),
        ],
        text=True,
        timeout=120,
    )
    expect_equal("stored times", output.split(), ["22000", "2025-01-01T10:00Z"])


run_case(check_local_timestamps)
