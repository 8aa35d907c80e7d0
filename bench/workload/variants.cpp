#include "bench/workload/variants.h"

#include <fmt/format.h>

#include <algorithm>

namespace firmdb::bench {
namespace {

/// Splits the classes evenly into kMaxClassCount. The parts of a class keep its deadlines and its
/// threshold, and share its weight.
void split_classes(Workload& workload) {
  constexpr std::uint32_t kClassValueCount = 100;
  const Workload original = workload;
  std::vector<std::size_t> source_indexes(kMaxClassCount);
  workload.classes.clear();
  workload.pass.min_on_time_ratio.clear();
  for (std::size_t index = 0; index < kMaxClassCount; ++index) {
    source_indexes[index] = index * original.classes.size() / kMaxClassCount;
    ClassSpec& spec = workload.classes.emplace_back(original.classes[source_indexes[index]]);
    spec.name = fmt::format("level_{}", kMaxCriticality - index);
    spec.min_value = kNormalValues.max + kClassValueCount * (kMaxClassCount - index);
    workload.pass.min_on_time_ratio.push_back(
        original.pass.min_on_time_ratio[source_indexes[index]]);
  }
  for (Phase& phase : workload.phases) {
    const std::vector<double> weights = std::exchange(phase.class_weights, {});
    for (const std::size_t source_index : source_indexes) {
      const auto part_count = std::ranges::count(source_indexes, source_index);
      phase.class_weights.push_back(weights[source_index] / static_cast<double>(part_count));
    }
  }
}

void use_only_selecting_updates(Workload& workload) {
  workload.actions.selects_used = true;
  workload.actions.weights = {};
  workload.actions.weights[static_cast<std::size_t>(ActionKind::kGuardedUpdate)] = 1;
}

struct Variant {
  std::string_view name;
  void (*modify_workload)(Workload&);
};

constexpr std::array<Variant, 8> kVariants{{
    {"read-plan", [](Workload& workload) { workload.actions.reads_plan = true; }},
    {"text-keys", [](Workload& workload) { workload.keys.is_text = true; }},
    {"update-rule", [](Workload& workload) { workload.keys.has_update_rule = true; }},
    {"threshold-rule", [](Workload& workload) { workload.keys.has_threshold_rule = true; }},
    {"select-case", use_only_selecting_updates},
    {"wide-shed", [](Workload& workload) { workload.keys.has_sheds = true; }},
    {"16-criticalities", split_classes},
    {"fanout-1", [](Workload& workload) { workload.triggers.fanout = {1, 1}; }},
}};

}  // namespace

std::vector<std::string> list_variant_names() {
  std::vector<std::string> names;
  names.reserve(kVariants.size());
  for (const Variant& variant : kVariants) {
    names.emplace_back(variant.name);
  }
  return names;
}

void apply_variant(Workload& workload, std::string_view name) {
  const auto* const variant = std::ranges::find(kVariants, name, &Variant::name);
  if (variant == kVariants.end()) {
    throw WorkloadError(
        fmt::format("variant '{}' is not one of {}", name, fmt::join(list_variant_names(), ", ")));
  }
  variant->modify_workload(workload);
}

}  // namespace firmdb::bench
