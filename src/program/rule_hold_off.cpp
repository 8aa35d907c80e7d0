#include "program/rule_hold_off.h"

#include "base/codec.h"
#include "program/constraints.h"
#include "program/key.h"
#include "program/row_store.h"
#include "program/time_text.h"

namespace firmdb::program {
namespace {

/// The columns of firmdb_hold_offs.
enum HoldOffColumn : std::uint8_t {
  kSite,
  kName,
  kIsShadow,
  kOwner,
  kEndsAt,
  kStartedAt,
  kColumnCount
};
using Cells = std::array<Datum, kColumnCount>;

/// Returns by how much site time has stepped forward since the hold-off in `row` started, or 0 for
/// a backward step of up to kMaxStartLead. Its `stored_expiry` is the time of its log entry in
/// present site time, so the result includes the firing's latency.
Duration measure_clock_step(const StoredRow& row, WallTime started_at) {
  const Duration step = row.stored_expiry - started_at;
  const bool has_stepped = step > Duration() || step < -kMaxStartLead;
  return row.stored_expiry != WallTime() && has_stepped ? step : Duration();
}

Cells make_cells(const ExecutionContext& context) {
  const FiringOptions& options = *context.firing_options;
  const HoldOff& hold_off = *options.hold_off;
  return {make_integer(hold_off.site),       make_text(hold_off.name),
          make_boolean(options.is_shadow),   make_text(hold_off.owner),
          to_datum(Value(hold_off.ends_at)), to_datum(Value(context.transaction->event_time))};
}

RowHandle& get_row_handle(Execution& execution, const Cells& cells) {
  const Table& table = *execution.context->catalog->find_table(kHoldOffsTable);
  return execution.store->get_handle(table, static_cast<SiteId>(cells[kSite].integer),
                                     encode_key(table, cells.data()));
}

}  // namespace

bool check_hold_off(Execution& execution) {
  const FiringOptions& options = *execution.context->firing_options;
  // The firing may have come from another site.
  if (!check_site(execution, options.hold_off->site, execution.context->site_count)) {
    return false;
  }
  const std::optional<StoredRows> rows = execution.store->read_committed_row(
      get_row_handle(execution, make_cells(*execution.context)));
  if (!rows || rows->empty()) {
    return true;
  }
  Cells stored;
  decode_cells(rows->front().row, stored);
  const WallTime started_at{Duration(stored[kStartedAt].integer)};
  const WallTime ends_at =
      WallTime(Duration(stored[kEndsAt].integer)) + measure_clock_step(rows->front(), started_at);
  if (std::min(execution.context->transaction->event_time, execution.context->latest_event_time) >=
      ends_at) {
    return true;
  }
  if (stored[kOwner].get_text() != options.hold_off->owner) {
    execution.set_error(Reason::kHeldOff, "held off until {} by {}", format_timestamp(ends_at),
                        stored[kOwner].get_text());
    return false;
  }
  // The owner's retry starts it again.
  return execution.context->transaction->event_time > started_at;
}

EncodedRow to_current_hold_off(const StoredRow& row) {
  Cells cells;
  decode_cells(row.row, cells);
  const Duration step = measure_clock_step(row, WallTime(Duration(cells[kStartedAt].integer)));
  cells[kEndsAt].integer += step.count();
  cells[kStartedAt].integer += step.count();
  return encode_bytes(to_row(cells));
}

void start_hold_off(Execution& execution) {
  const Cells cells = make_cells(*execution.context);
  execution.store->put_row(get_row_handle(execution, cells), cells.data());
}

}  // namespace firmdb::program
