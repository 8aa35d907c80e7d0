// Checks the simulated unit's frames against an independent implementation: tshark's dissector.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <regex>

#include "connect_c37118/simulated_unit.h"
#include "tests/support/command.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::connect::c37118 {
namespace {

/// Returns tshark's description of a capture file with one UDP datagram for each frame.
std::string dissect_frames(const std::vector<Bytes>& frames) {
  const test_support::TemporaryDirectory directory;
  const std::string dump_file = directory.get_path() / "frames.txt";
  const std::string capture_file = directory.get_path() / "frames.pcap";
  std::string dump;
  for (const Bytes& frame : frames) {
    const std::vector<std::uint8_t> bytes(frame.begin(), frame.end());
    dump += fmt::format("000000 {:02x}\n", fmt::join(bytes, " "));
  }
  test_support::write_file(dump_file, dump);
  for (const auto& arguments :
       {std::vector<std::string>{"text2pcap", "-u", "4713,4713", dump_file, capture_file},
        std::vector<std::string>{"tshark", "-n", "-r", capture_file, "-O", "synphasor"}}) {
    const test_support::CommandResult result = test_support::run_program("/usr/bin/env", arguments);
    EXPECT_EQ(result.exit_code, 0) << result.output;
    dump = result.output;
  }
  return dump;
}

TEST(DissectorTest, ReadsTheSimulatedFrames) {
  constexpr WallTime kTime(Duration(1'800'000'000'250'000));
  Measurement measurement = make_simulated_measurement(59.95, 0);
  measurement.rocof_hz_per_second = -0.25;
  Configuration configuration;
  Bytes body;
  for (const bool is_float : {false, true}) {
    for (const bool is_polar : {false, true}) {
      configuration.units.push_back(make_simulated_unit(configuration.units.size() + 1,
                                                        {is_polar, is_float, is_float, is_float}));
      append_measurement(body, configuration.units.back(), measurement);
    }
  }
  const std::string text = dissect_frames({encode_command(9, Command::kSendConfiguration, 0),
                                           encode_configuration_frame(9, configuration, kTime),
                                           encode_command(9, Command::kStartData, 0),
                                           encode_data_frame(9, configuration, kTime, body),
                                           encode_command(9, Command::kStopData, 0)});
  const std::vector<std::pair<std::string, int>> expected_counts = {
      {"Checksum Status: Good", 5},
      {"Malformed|Expert Info", 0},
      {"Command: (send CFG-2 frame|data transmission on|data transmission off)", 3},
      {"SOC time stamp: Jan 15, 2027 08:00:00", 2},
      {"Fraction of second: 250\n", 2},
      {"Nominal line frequency: 60Hz", 4},
      {"Rate of transmission: 60 frame", 1},
      {"notation: (rectangular|polar), format: (integer|floating point)", 4},
      {R"("VB +", 13(1999|2000)\.\d+V \S*-120\.000)", 4},
      {R"("IA +", +(499\.9\d+|500\.000)A \S*-30\.00)", 4},
      {R"([Aa]ctual frequency( value)?: 59\.95)", 4},
      {R"(Rate of change of frequency: -0\.25)", 4},
      {R"("MW +", 171)", 4},
      {"Digital status word #1: 0x0001", 4}};
  for (const auto& [pattern, expected_count] : expected_counts) {
    const std::regex expression(pattern);
    ASSERT_EQ(std::distance(std::sregex_iterator(text.begin(), text.end(), expression), {}),
              expected_count)
        << pattern << " in\n"
        << text;
  }
}

}  // namespace
}  // namespace firmdb::connect::c37118
