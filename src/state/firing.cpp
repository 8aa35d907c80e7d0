#include "state/firing.h"

#include <xxhash.h>

namespace firmdb::state {
namespace {

enum LinkTag : std::uint8_t { kNoLink, kPlainLink, kExtendedLink };

/// Calls `visit` for each field but the extension.
template <typename Link, typename Visitor>
void visit_plain_fields(Link& link, Visitor visit) {
  visit(link.key);
  visit(link.rule);
  visit(link.started_at);
  visit(link.role);
  visit(link.action_key);
}

}  // namespace

std::optional<EpisodeLink> make_contingency_link(std::optional<EpisodeLink> link) {
  if (link && link->role == MemberRole::kAction) {
    link->role = MemberRole::kContingency;
  }
  return link;
}

void encode_to(ByteWriter& writer, const std::optional<EpisodeLink>& link) {
  if (!link) {
    writer.write_varint(kNoLink);
    return;
  }
  const bool is_extended = link->extension != LinkExtension();
  writer.write_varint(is_extended ? kExtendedLink : kPlainLink);
  visit_plain_fields(*link, [&](const auto& field) { firmdb::encode_to(writer, field); });
  if (is_extended) {
    firmdb::encode_to(writer, link->extension);
  }
}

void decode_from(ByteReader& reader, std::optional<EpisodeLink>& link) {
  link.reset();
  const std::uint8_t tag = reader.read_byte();
  if (tag != kNoLink) {
    visit_plain_fields(link.emplace(), [&](auto& field) { firmdb::decode_from(reader, field); });
  }
  if (tag == kExtendedLink) {
    firmdb::decode_from(reader, link->extension);
  }
}

FamilyId Firing::compute_family_id(ShardId source) const {
  if (episode->is_handed_over()) {
    return episode->extension.family;
  }
  ByteWriter writer;
  encode_to(writer, episode->key);
  encode_to(writer, lineage.root_rule);
  encode_to(writer, decode_info().event_time);
  return XXH3_64bits_withSeed(writer.get_view().data(), writer.get_view().size(),
                              to_number(source)) |
         1U;
}

bool Demand::merge(const Demand& other) {
  const Demand previous = *this;
  criticality = std::max(criticality, other.criticality);
  is_unordered = is_unordered || other.is_unordered;
  merge_fences(fences, other.fences);
  if (other.is_superseded && !supersedes(other.max_superseded_criticality)) {
    is_superseded = true;
    max_superseded_criticality = other.max_superseded_criticality;
  }
  return *this != previous;
}

program::FiringOptions Lineage::decode_options() const {
  program::FiringOptions value;
  if (options.empty()) {
    return value;
  }
  ByteReader reader(options);
  firmdb::decode_from(reader, value.is_shadow);
  firmdb::decode_from(reader, value.hold_off);
  if (!reader.is_at_end()) {
    firmdb::decode_from(reader, value.requested_site);
    firmdb::decode_from(reader, value.error);
  }
  if (!reader.is_at_end()) {
    firmdb::decode_from(reader, value.step);
  }
  if (!reader.is_at_end()) {
    firmdb::decode_from(reader, value.extension);
  }
  return reader.has_failed() ? program::FiringOptions() : value;
}

void Lineage::set_options(const program::FiringOptions& value) {
  const bool is_extended = !value.extension.rules.empty() || value.extension.is_step();
  if (!value.is_shadow && !value.hold_off && !value.requested_site && !value.error && !value.step &&
      !is_extended) {
    options = Bytes();
    return;
  }
  ByteWriter writer;
  boost::pfr::for_each_field(value, [&]<typename Field>(const Field& field) {
    if (is_extended || !std::is_same_v<Field, program::OptionsExtension>) {
      firmdb::encode_to(writer, field);
    }
  });
  options = Bytes(writer.get_view());
}

void Firing::edit_descriptions(absl::FunctionRef<void(TransactionInfo&)> edit) {
  const auto edit_description = [&](Bytes& encoded) {
    Description decoded = decode_bytes<Description>(encoded).value();
    edit(decoded.info);
    encoded = encode_bytes(decoded);
    return decoded.info.id;
  };
  id = edit_description(description);
  if (contingency) {
    contingency->id = edit_description(contingency->description);
  }
}

Firing Firing::take_contingency() {
  Contingency taken = *std::exchange(contingency, std::nullopt);
  return {taken.id,
          std::move(taken.description),
          lineage.copy_for_contingency(),
          make_contingency_link(episode),
          std::nullopt,
          0,
          sample};
}

Lineage Lineage::copy_for_contingency() const {
  Lineage copy = *this;
  if (program::FiringOptions value = decode_options(); value.error) {
    value.error.reset();
    copy.set_options(value);
  }
  return copy;
}

}  // namespace firmdb::state
