// Moves logged firings to their home site, exactly once.
#pragma once

#include "sched/timer_queue.h"
#include "site/leader_context.h"

namespace firmdb::rules {

class HandoffService {
 public:
  /// Resumes the handoffs of earlier terms.
  explicit HandoffService(site::LeaderContext& context);

  /// Sends `firing`, whose home is another site, until that site has logged it.
  void start_handoff(const state::Firing& firing);
  void resend_to_site(SiteId site);
  void handle_handoff(SiteId source, site::Handoff& message);
  void handle_relayed(SiteId sender, site::RelayedHandoff& message);
  void handle_logged(SiteId sender, const site::HandoffLogged& message);
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  void send_firing(const state::Firing& firing);
  void relay_firing(const state::Firing& firing);

  site::LeaderContext& context_;
  sched::TimerQueue<TransactionId> resends_;
  std::size_t next_relay_index_ = 0;
};

}  // namespace firmdb::rules
