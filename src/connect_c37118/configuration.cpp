#include "connect_c37118/configuration.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace firmdb::connect::c37118 {
namespace {

constexpr std::size_t kNameBytes = 16;
/// The high byte of TIME_BASE and PHUNIT has flags.
constexpr std::uint32_t kLow24Bits = 0xFF'FFFF;

class FieldReader {
 public:
  explicit FieldReader(ByteView body) : reader_(body) {}

  ByteView read_bytes(std::size_t byte_count, std::string_view field) {
    const ByteView bytes = reader_.read_raw(byte_count);
    if (reader_.has_failed()) {
      throw FrameError(fmt::format("the configuration frame ends inside {}", field));
    }
    return bytes;
  }

  template <typename T>
  T read_integer(std::string_view field) {
    return load_big_endian<T>(read_bytes(sizeof(T), field));
  }

  std::vector<std::string> read_names(std::size_t count, std::string_view field) {
    std::vector<std::string> names;
    while (names.size() < count) {
      const ByteView padded = read_bytes(kNameBytes, field);
      const std::string name(padded.substr(0, padded.find('\0')));
      names.emplace_back(absl::StripAsciiWhitespace(name));
    }
    return names;
  }

  [[nodiscard]] std::size_t get_remaining_bytes() const { return reader_.get_remaining().size(); }

 private:
  ByteReader reader_;
};

UnitConfiguration read_unit(FieldReader& reader) {
  UnitConfiguration unit;
  unit.station = reader.read_names(1, "STN").front();
  unit.id = reader.read_integer<std::uint16_t>("IDCODE");
  const auto format = reader.read_integer<std::uint16_t>("FORMAT");
  unit.format = {(format & 1U) != 0, (format & 2U) != 0, (format & 4U) != 0, (format & 8U) != 0};
  const std::size_t phasor_count = reader.read_integer<std::uint16_t>("PHNMR");
  const std::size_t analog_count = reader.read_integer<std::uint16_t>("ANNMR");
  const std::size_t word_count = reader.read_integer<std::uint16_t>("DGNMR");
  unit.phasor_names = reader.read_names(phasor_count, "CHNAM");
  unit.analog_names = reader.read_names(analog_count, "CHNAM");
  unit.digital_names = reader.read_names(word_count * kBitsPerDigitalWord, "CHNAM");
  while (unit.phasor_scales.size() < phasor_count) {
    const auto word = reader.read_integer<std::uint32_t>("PHUNIT");
    unit.phasor_scales.push_back({word & kLow24Bits, word > kLow24Bits});
  }
  // The standard leaves the meaning of an analog's factor to the user.
  reader.read_bytes(4 * analog_count, "ANUNIT");
  reader.read_bytes(4 * word_count, "DIGUNIT");
  unit.nominal_hz = (reader.read_integer<std::uint16_t>("FNOM") & 1U) != 0 ? 50 : 60;
  reader.read_integer<std::uint16_t>("CFGCNT");
  return unit;
}

void append_names(Bytes& body, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    body += fmt::format("{:{}.{}}", name, kNameBytes, kNameBytes);
  }
}

void append_unit(Bytes& body, const UnitConfiguration& unit) {
  const auto [is_polar, has_float_phasors, has_float_analogs, has_float_frequency] = unit.format;
  const std::size_t word_count = unit.digital_names.size() / kBitsPerDigitalWord;
  append_names(body, {unit.station});
  append_big_endian(body, unit.id);
  append_big_endian<std::uint16_t>(body, (is_polar ? 1U : 0U) | (has_float_phasors ? 2U : 0U) |
                                             (has_float_analogs ? 4U : 0U) |
                                             (has_float_frequency ? 8U : 0U));
  append_big_endian<std::uint16_t>(body, unit.phasor_names.size());
  append_big_endian<std::uint16_t>(body, unit.analog_names.size());
  append_big_endian<std::uint16_t>(body, word_count);
  append_names(body, unit.phasor_names);
  append_names(body, unit.analog_names);
  append_names(body, unit.digital_names);
  for (const PhasorScale& scale : unit.phasor_scales) {
    append_big_endian(body, scale.factor | (scale.is_current ? kLow24Bits + 1 : 0));
  }
  for (std::size_t index = 0; index < unit.analog_names.size(); ++index) {
    append_big_endian<std::uint32_t>(body, 1);
  }
  for (std::size_t index = 0; index < word_count; ++index) {
    // Every input is valid, and normally 0.
    append_big_endian<std::uint32_t>(body, 0xFFFF);
  }
  append_big_endian<std::uint16_t>(body, unit.nominal_hz == 50 ? 1 : 0);
  append_big_endian<std::uint16_t>(body, 0);
}

}  // namespace

UnitLayout::UnitLayout(const UnitConfiguration& unit)
    : frequency_offset(kPhasorOffset + (2 * unit.phasor_names.size() *
                                        get_value_bytes(unit.format.has_float_phasors))),
      analog_offset(frequency_offset + (2 * get_value_bytes(unit.format.has_float_frequency))),
      digital_offset(analog_offset +
                     (unit.analog_names.size() * get_value_bytes(unit.format.has_float_analogs))),
      size(digital_offset + (2 * unit.digital_names.size() / kBitsPerDigitalWord)) {}

Configuration decode_configuration(ByteView body) {
  FieldReader reader(body);
  Configuration configuration;
  configuration.time_base = reader.read_integer<std::uint32_t>("TIME_BASE") & kLow24Bits;
  if (configuration.time_base == 0) {
    throw FrameError("the configuration frame has TIME_BASE 0");
  }
  const std::size_t unit_count = reader.read_integer<std::uint16_t>("NUM_PMU");
  while (configuration.units.size() < unit_count) {
    configuration.units.push_back(read_unit(reader));
  }
  configuration.data_rate = reader.read_integer<std::int16_t>("DATA_RATE");
  if (reader.get_remaining_bytes() > 0) {
    throw FrameError(fmt::format("the configuration frame has {} bytes after DATA_RATE",
                                 reader.get_remaining_bytes()));
  }
  return configuration;
}

Bytes encode_configuration(const Configuration& configuration) {
  Bytes body;
  append_big_endian(body, configuration.time_base);
  append_big_endian<std::uint16_t>(body, configuration.units.size());
  for (const UnitConfiguration& unit : configuration.units) {
    append_unit(body, unit);
  }
  append_big_endian(body, configuration.data_rate);
  return body;
}

}  // namespace firmdb::connect::c37118
