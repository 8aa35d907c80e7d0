#include "shard/program_cache.h"

#include "shard/background_work.h"

namespace firmdb::shard {

void ProgramCache::compile_catalog(const state::CatalogLog& log) {
  if (compiling_since_ || submitted_version_ >= log.get_version()) {
    return;
  }
  compiling_since_ = now_.monotonic;
  submitted_version_ = log.get_version();
  const state::CatalogPosition end = log.get_end();
  const bool is_complete = !compiled_end_ || compiled_end_->base_version != end.base_version;
  compute_in_background(
      background_,
      [previous = compiled_end_ ? catalogs_.get_latest() : nullptr, is_complete,
       changes = log.share_changes(is_complete ? 0 : compiled_end_->offset), compiler = compiler_] {
        return compiler.load_changes(previous, Bytes(changes), is_complete);
      },
      [this, end](sql::Compiled<program::Catalog> result) {
        compiling_since_.reset();
        ++completion_count_;
        if (auto* error = std::get_if<Error>(&result)) {
          catalog_error_ = std::move(*error);
          return;
        }
        catalog_error_.reset();
        compiled_end_ = end;
        destroy_in_background(
            background_, catalogs_.add_catalog(std::get<txn::CatalogPointer>(std::move(result))));
      },
      &BackgroundExecutor::submit_low_priority_work);
}

}  // namespace firmdb::shard
