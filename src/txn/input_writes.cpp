#include "txn/input_writes.h"

#include "program/key.h"
#include "program/rule_set.h"

namespace firmdb::txn {
namespace {

/// `work` is an encoded program::SiteWork.
bool writes_input(const program::Catalog& catalog, ByteView work) {
  ByteReader reader(work);
  program::TableId previous_id = 0;
  for (std::uint64_t row_count = reader.read_varint(); row_count > 0; --row_count) {
    const program::RowOperation operation = program::read_row_operation(reader);
    const program::TableId id = program::get_table_id(operation.key);
    if (!operation.kind || std::exchange(previous_id, id) == id) {
      continue;
    }
    if (const program::Table* table = catalog.find_table(id);
        table != nullptr &&
        (table->kind == program::TableKind::kReading || catalog.rules->is_looked_up(id))) {
      return true;
    }
  }
  return false;
}

}  // namespace

state::ShardList list_input_shards(const program::Catalog& catalog, const program::WriteSet& writes,
                                   ShardId home) {
  state::ShardList shards;
  for (const program::WriteSet::Part& part : writes.parts) {
    if (part.shard != home && writes_input(catalog, writes.get_work(part))) {
      shards.push_back(part.shard);
    }
  }
  return shards;
}

}  // namespace firmdb::txn
