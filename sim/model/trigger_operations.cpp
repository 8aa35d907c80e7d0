// Operations that trigger other transactions.
#include "sim/model/operations.h"

namespace firmdb::sim {
namespace {

constexpr std::string_view kTriggerNestedSql = R"(
  PERFORM trigger_transaction(derive_tag({rotated}, p_amount, p_tag), coupling => 'deferred');
  PERFORM trigger_transaction(move_usage({rotated}, p_amount, p_tag), coupling => 'immediate');
  UPDATE account SET tag = p_tag + 1 WHERE {second};)";

std::int64_t trigger_nested(ModelTransaction& transaction, const Arguments& arguments) {
  const Arguments rotated = arguments.rotate_keys();
  transaction.deferred_children.emplace_back(
      [&transaction, rotated] { get_operation("derive_tag").run_model(transaction, rotated); });
  get_operation("move_usage").run_model(transaction, rotated);
  transaction.database.accounts.at(arguments.second).tag = arguments.tag + 1;
  return arguments.amount;
}

constexpr std::string_view kTriggerDetachedSql = R"(
  PERFORM trigger_transaction(set_tags({rotated}, p_amount, p_tag), criticality => p_amount % 16);
  PERFORM trigger_transaction(derive_tag({rotated}, p_amount, p_tag), coupling => 'sequential',
                              site => p_site2, extension => '60ms');
  CALL move_usage({rotated}, p_amount, p_tag);)";

/// The parent writes its children's rows, and aborts if a constraint fails.
std::int64_t trigger_detached(ModelTransaction& transaction, const Arguments& arguments) {
  const Arguments rotated = arguments.rotate_keys();
  transaction.children.push_back({"set_tags", rotated});
  transaction.children.push_back({"derive_tag", rotated, arguments.second.site});
  return get_operation("move_usage").run_model(transaction, rotated);
}

constexpr std::string_view kTriggerContingencySql = R"(
  PERFORM trigger_transaction(transfer_balance({rotated}, p_amount, p_tag), site => p_site1,
                              contingency => set_tags({rotated}, 0, p_tag));)";

std::int64_t trigger_contingency(ModelTransaction& transaction, const Arguments& arguments) {
  Arguments rotated = arguments.rotate_keys();
  transaction.children.push_back({"transfer_balance", rotated, arguments.first.site});
  rotated.amount = 0;
  transaction.children.push_back({"set_tags", rotated, arguments.first.site});
  return arguments.amount;
}

constexpr std::string_view kTriggerCascadeSql = R"(
  UPDATE account SET balance = balance + 1 WHERE {first};
  UPDATE account SET balance = balance - 1 WHERE {second};
  IF p_amount >= 15 THEN
    PERFORM trigger_transaction(trigger_cascade({rotated}, p_amount - 15, p_tag), site => p_site2,
                                criticality => p_amount % 16, extension => '40ms');
  END IF;)";

std::int64_t trigger_cascade(ModelTransaction& transaction, const Arguments& arguments) {
  ++transaction.database.accounts.at(arguments.first).balance;
  --transaction.database.accounts.at(arguments.second).balance;
  if (arguments.amount >= 15) {
    Arguments child = arguments.rotate_keys();
    child.amount -= 15;
    transaction.children.push_back({"trigger_cascade", child, arguments.second.site});
  }
  return arguments.amount;
}

constexpr std::string_view kTriggerCycleSql = R"(
  UPDATE account SET peak = peak + 1 WHERE {first};
  IF p_amount % 4 = 0 THEN
    PERFORM trigger_transaction(trigger_cycle({rotated}, p_amount, p_tag), site => p_site2);
  END IF;)";

/// Only the deadline or the cascade bound ends this.
std::int64_t trigger_cycle(ModelTransaction& transaction, const Arguments& arguments) {
  ++transaction.database.accounts.at(arguments.first).peak;
  if (arguments.amount % 4 == 0) {
    transaction.children.push_back(
        {"trigger_cycle", arguments.rotate_keys(), arguments.second.site});
  }
  return arguments.amount;
}

constexpr std::string_view kCheckAlarmSql = R"(
  v_first := p_amount;
  CALL read_sensors(p_site1, p_id1, p_site2, p_id2, p_site3, p_id3, p_amount, p_tag);
  PERFORM trigger_transaction(set_tags({rotated}, v_first, p_tag), deadline => '150ms');
  PERFORM trigger_transaction(move_usage({rotated}, v_first, p_tag), criticality => p_amount % 16);
  IF p_amount % 7 = 0 THEN
    RAISE EXCEPTION 'deliberate rollback';
  END IF;)";

/// A read-only parent. The rules on readings trigger it.
std::int64_t check_alarm(ModelTransaction& transaction, const Arguments& arguments) {
  const std::int64_t level = get_operation("read_sensors").run_model(transaction, arguments);
  transaction.children.push_back({"set_tags", arguments.rotate_keys()});
  transaction.children.push_back({"move_usage", arguments.rotate_keys()});
  transaction.fail_if(level % 7 == 0, Reason::kRaisedException);
  return level;
}

constexpr Operation kOperations[] = {
    {"trigger_nested", kTriggerNestedSql, trigger_nested},
    {"trigger_detached", kTriggerDetachedSql, trigger_detached},
    {"trigger_contingency", kTriggerContingencySql, trigger_contingency},
    {"trigger_cascade", kTriggerCascadeSql, trigger_cascade},
    {"trigger_cycle", kTriggerCycleSql, trigger_cycle},
    {"check_alarm", kCheckAlarmSql, check_alarm},
};

}  // namespace

std::span<const Operation> list_trigger_operations() { return kOperations; }

}  // namespace firmdb::sim
