// Logs a `retry_abandoned` outcome for each failure that its episode will not retry. The replicated
// state queues those failures, so a failover loses none, but only a leader has the catalog that
// names their rules and sensors.
#pragma once

#include "txn/firing_factory.h"

namespace firmdb::rules {

/// How the outcomes and firmdb_failed_actions name a key of an episode.
struct ActionName {
  std::string procedure;
  /// Empty if the key is the procedure alone.
  std::string key;
  /// nullopt for the rule's transaction.
  std::optional<SiteId> site;
};

/// `key` is empty for the transaction of `rule`, which is nullptr if it has been dropped.
ActionName make_action_name(const program::Rule* rule, ByteView key);

class FailureReporter {
 public:
  FailureReporter(site::LeaderContext& context, txn::FiringFactory& firings)
      : context_(context), firings_(firings) {}

  /// Appends at most `max_count` reports, once the previous ones are applied.
  void poll(const program::Catalog& catalog, std::size_t max_count);

 private:
  state::AbandonRecord make_record(const program::Catalog& catalog,
                                   const state::AbandonedAction& action);

  site::LeaderContext& context_;
  txn::FiringFactory& firings_;
  site::Barrier applied_;
};

}  // namespace firmdb::rules
