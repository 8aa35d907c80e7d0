#include "state/firing_batch.h"

#include "base/prefetch.h"

namespace firmdb::state {

void FiringBatch::add_child(const TransactionId& child, ByteView description, ByteView action_key) {
  FIRMDB_ASSERT(get_batch_id(child) == id && indexes < to_mask(get_batch_index(child)));
  indexes |= to_mask(get_batch_index(child));
  for (const ByteView field : {description, action_key}) {
    std::array<char, kMaxVarintBytes> size;
    children.append(size.data(), store_varint(size.data(), field.size()) - size.data());
    children.append(field);
  }
}

BatchCursor::BatchCursor(FiringBatch batch)
    : children_(std::move(batch.children)),
      selected_{.id = batch.id,
                .lineage = std::move(batch.lineage),
                .episode = std::move(batch.episode)} {
  ByteReader reader(children_);
  for (const Slot index : SlotRange(batch.indexes)) {
    offsets_.at(index) = static_cast<std::uint32_t>(reader.get_position() - children_.data());
    reader.read_sized();
    reader.read_sized();
  }
  FIRMDB_ASSERT(reader.is_at_end() && !reader.has_failed());
}

Firing BatchCursor::copy_child(Slot index) const {
  Firing firing = selected_;
  fill_child(index, firing);
  return firing;
}

void BatchCursor::prefetch_children() const { prefetch_elements(children_); }

void BatchCursor::fill_child(Slot index, Firing& firing) const {
  ByteReader reader(ByteView(children_).substr(offsets_[index]));
  firing.id.sequence = get_batch_id(firing.id).sequence + index;
  firing.description = reader.read_sized();
  const ByteView action_key = reader.read_sized();
  if (firing.episode && firing.episode->action_key != action_key) {
    firing.episode->action_key = action_key;
  }
}

}  // namespace firmdb::state
