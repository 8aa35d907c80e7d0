#include "rules/skipped_firings.h"

#include <xxhash.h>

#include "program/triggers.h"

namespace firmdb::rules {
namespace {

/// Further rules start another group.
constexpr std::size_t kMaxMessageBytes = 4096;
constexpr std::size_t kMaxArgumentBytes = 1024;

std::size_t count_text_bytes(const program::Invocation& invocation) {
  std::size_t byte_count = 0;
  for (const Value& argument : invocation.arguments) {
    const auto* text = std::get_if<std::string>(&argument);
    byte_count += text != nullptr ? text->size() : 0;
  }
  return byte_count;
}

}  // namespace

std::vector<SkippedFirings::Group> SkippedFirings::take_groups(
    program::CatalogVersion catalog_version, ByteView key) {
  if (std::exchange(catalog_version_, catalog_version) != catalog_version) {
    rows_ = std::make_unique<Rows>();
  }
  if (firings_.empty()) [[likely]] {
    if (RowHashes* const row = find_row(key)) {
      rows_->erase(*row);
    }
    return {};
  }
  if (rows_->size() == 0) {
    long_actions_.clear();
  }
  std::uint64_t hash = 0;
  for (const Firing& firing : firings_) {
    const std::array<std::uint32_t, 3> fields{firing.rule->id, firing.criticality,
                                              static_cast<std::uint32_t>(firing.reason)};
    hash = XXH3_64bits_withSeed(fields.data(), sizeof fields, hash);
  }
  const bool is_reported = std::exchange(rows_->find_or_insert(key), {hash}).firing_hash == hash;
  std::vector<Group> groups = is_reported ? std::vector<Group>() : make_groups();
  firings_.clear();
  return groups;
}

std::vector<SkippedFirings::Group> SkippedFirings::make_groups() const {
  std::vector<Group> groups;
  for (const Firing& firing : firings_) {
    const program::Rule& rule = *firing.rule;
    const auto group = std::ranges::find_if(groups, [&](const Group& other) {
      return other.criticality == firing.criticality && other.error.reason == firing.reason &&
             other.first_rule->is_shadow == rule.is_shadow &&
             other.first_rule->procedure == rule.procedure &&
             other.error.message.size() < kMaxMessageBytes;
    });
    if (group != groups.end()) {
      group->error.message.append(", ").append(rule.name);
      group->rules.push_back(rule.id);
      continue;
    }
    const std::string cause =
        firing.reason == Reason::kOverload ? "" : "the site has no memory for their episodes; ";
    groups.push_back({&rule,
                      firing.criticality,
                      {firing.reason, cause + "skipped rules: " + rule.name},
                      {rule.id}});
  }
  return groups;
}

program::Trigger SkippedFirings::make_trigger(const Group& group, const program::Datum* cells,
                                              SiteId site_count) {
  const program::Rule& rule = *group.first_rule;
  if (!long_actions_.contains(rule.id)) {
    program::Trigger trigger;
    std::ignore = evaluate_rule_action(rule, cells, site_count, trigger);
    const auto contingency = std::exchange(trigger.contingency, std::nullopt);
    if (count_text_bytes(trigger.invocation) + (contingency ? count_text_bytes(*contingency) : 0) <=
        kMaxArgumentBytes) {
      trigger.site.reset();
      return trigger;
    }
    long_actions_[rule.id] = trigger.invocation.arguments.size();
  }
  return {.invocation = {rule.procedure, Row(long_actions_.at(rule.id))},
          .criticality = group.criticality,
          .deadline = rule.constant_deadline,
          .is_shadow = rule.is_shadow,
          .rule = rule.name};
}

void SkippedFirings::set_match_hash(ByteView key, std::uint64_t match_hash,
                                    std::uint64_t top_match_hash) {
  if (RowHashes* const row = find_row(key)) {
    row->match_hash = match_hash;
    row->top_match_hash = top_match_hash;
  }
}

bool SkippedFirings::has_skipped(ByteView key) const { return find_row(key) != nullptr; }

bool SkippedFirings::has_skipped_with_top_match(ByteView key, std::uint64_t top_match_hash) const {
  const RowHashes* const row = find_row(key);
  return row != nullptr && row->top_match_hash == top_match_hash;
}

bool SkippedFirings::has_skipped(ByteView key, std::uint64_t match_hash) const {
  const RowHashes* const row = find_row(key);
  return row != nullptr && row->match_hash == match_hash;
}

}  // namespace firmdb::rules
