// Tables, mappings and recorders that the connectors' tests and fuzzer share.
#pragma once

#include "connect/metrics.h"
#include "connect/row_sink.h"
#include "sql/compiler.h"

namespace firmdb::connect {

inline constexpr const char* kTestSchema = R"(
    CREATE TABLE phasor (site integer, unit integer, sampled_at timestamptz, hz float8,
        rocof float8, volts float8, degrees float8, real_amperes float8, imaginary_amperes float8,
        kw float8, is_closed boolean, status integer, PRIMARY KEY (site, unit))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5min');
    CREATE TABLE meter (site integer, id integer, kw float8, label text, sampled_at timestamptz,
        PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5min');
    CREATE TABLE command (site integer, breaker text, step integer, PRIMARY KEY (site, breaker))
    WITH (site_column = site);
    CREATE TABLE note (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);)";

/// A C37.118 mapping file without its streams.
inline const std::string kPhasorColumns = R"(table = "phasor"
constants = { site = 0 }
[columns]
unit = "unit"
sampled_at = "time"
hz = "frequency"
rocof = "rocof"
volts = "magnitude:vb"
degrees = "angle:#2"
real_amperes = "real:IA"
imaginary_amperes = "imaginary:IA"
kw = { source = "analog:MW", scale = 1000 }
is_closed = "digital:BREAKER"
status = "status"
)";

/// The entries of an MQTT mapping file.
inline const std::string kMeterReading = R"([[reading]]
topic = "meter/+"
table = "meter"
constants = { site = 0 }
[reading.columns]
id = "topic:2"
kw = { source = "/power/w", scale = 0.001 }
label = "/label"
sampled_at = "/time"
)";
inline const std::string kBreakerCommand = R"([[command]]
table = "command"
topic = "breaker/{breaker}/set"
)";

inline TablePointer find_test_table(const std::string& name) {
  static const auto catalog =
      std::get<0>(sql::apply_definitions(*std::get<0>(sql::compile_catalog({})), kTestSchema));
  return {catalog, catalog->find_table(name)};
}

struct RowRecorder final : RowSink {
  void add_row(const std::string&, const RowMapping&, Row row, WallTime) override {
    rows.push_back(std::move(row));
  }

  std::vector<Row> rows;
};

struct MetricsRecorder {
  /// The sum of the samples that have a label with this value.
  [[nodiscard]] double get_count(std::string_view label_value) const {
    double count = 0;
    for (const NodeStatus::Metric& sample : metrics.list_samples()) {
      for (const auto& label : sample.labels) {
        count += label.value == label_value ? sample.value : 0;
      }
    }
    return count;
  }

  std::string log;
  bool is_log_full = false;
  Metrics metrics{[this](const std::string& line) {
    log += is_log_full ? "" : line + '\n';
    return !is_log_full;
  }};
};

}  // namespace firmdb::connect
