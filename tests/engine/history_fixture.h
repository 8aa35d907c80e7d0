// A reading table with history, whose samples have their frame number as their value.
#pragma once

#include "program/time_text.h"
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {

class HistoryTest : public EngineTest {
 public:
  static constexpr Duration kFramePeriod = 20ms;

  explicit HistoryTest(
      OptionsEditor edit_options = [](ClusterOptions&) {},
      std::string_view options = "history = '2s'")
      : EngineTest(edit_options) {
    define(fmt::format(R"(CREATE TABLE phasor (site int, id int, at timestamptz, frame float8,
        PRIMARY KEY (site, id))
        WITH (site_column = site, time_column = at, valid_for = '300ms', {}))",
                       options));
    run_for(100ms);
    start_time = cluster.get_time();
  }

  [[nodiscard]] WallTime get_frame_time(int frame) const {
    return start_time + (frame * kFramePeriod);
  }
  /// As a literal.
  [[nodiscard]] std::string format_frame(int frame) const {
    return fmt::format("timestamptz '{}'", program::format_timestamp(get_frame_time(frame)));
  }

  void publish_frame(SiteId site, int id, int frame, std::optional<double> value = std::nullopt) {
    publish_rows(site, {{site, id, get_frame_time(frame), value.value_or(frame)}});
  }
  void publish_rows(SiteId site, const std::vector<Row>& rows) {
    clients[site]->start_request<PublishResult>(&client::ClientCore::publish_readings, "phasor",
                                                rows);
  }

  /// Publishes sensors 0 to `sensor_count` - 1 of site 1 in real time, from the present frame to
  /// `last_frame`.
  void publish_until(int last_frame, int sensor_count = 2) {
    for (int frame = static_cast<int>((cluster.get_time() - start_time + kFramePeriod - 1us) /
                                      kFramePeriod);
         frame <= last_frame; ++frame) {
      run_until(get_frame_time(frame));
      std::vector<Row> rows;
      rows.reserve(sensor_count);
      for (int id = 0; id < sensor_count; ++id) {
        rows.push_back({1, id, get_frame_time(frame), static_cast<double>(frame)});
      }
      publish_rows(1, rows);
    }
    run_for(15ms);
  }

  [[nodiscard]] static std::string select_frames(std::string_view condition) {
    return fmt::format("SELECT frame::int FROM phasor_history WHERE site = 1 AND id = 0 AND {}",
                       condition);
  }
  [[nodiscard]] std::string select_range(int first_frame, int last_frame) const {
    return select_frames(
        fmt::format("at BETWEEN {} AND {}", format_frame(first_frame), format_frame(last_frame)));
  }
  static std::vector<Row> list_frames(int first_frame, int last_frame) {
    std::vector<Row> rows;
    for (int frame = first_frame; frame <= last_frame; ++frame) {
      rows.push_back({frame});
    }
    return rows;
  }

  /// Expects that `statement` fails with `stale_reading`.
  std::string get_stale_message(const std::string& statement) {
    const Decision decision = run_sql(0, statement);
    EXPECT_THAT(decision, is_aborted(Reason::kStaleReading)) << statement;
    return decision.error.message;
  }

  WallTime start_time;
};

}  // namespace firmdb::sim
