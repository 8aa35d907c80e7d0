#include "shard/program_cache.h"

#include "base/codec.h"
#include "shard/background_work.h"

namespace firmdb::shard {
namespace {

/// Earlier versions of a backlog are compiled as one.
constexpr std::size_t kMaxSeparateVersionCount = 32;

/// Returns the offsets in `changes` at which its last versions end, except the very last.
std::deque<std::size_t> list_version_ends(ByteView changes) {
  std::deque<std::size_t> ends;
  ByteReader reader(changes);
  for (program::CatalogChange change;;) {
    decode_from(reader, change);
    if (reader.has_failed() || reader.is_at_end()) {
      return ends;
    }
    ends.push_back(changes.size() - reader.get_remaining().size());
    if (ends.size() > kMaxSeparateVersionCount) {
      ends.pop_front();
    }
  }
}

struct CompiledVersions {
  /// A child from another site may need one of these.
  std::vector<txn::CatalogPointer> earlier;
  sql::Compiled<program::Catalog> latest;
};

CompiledVersions compile_versions(const CatalogCompiler& compiler, txn::CatalogPointer previous,
                                  ByteView changes, bool is_complete) {
  CompiledVersions versions;
  std::size_t begin = 0;
  // A node that starts needs only the latest version, and needs it soon.
  for (const std::size_t end : previous ? list_version_ends(changes) : std::deque<std::size_t>()) {
    const auto result = compiler.load_changes(previous, changes.substr(begin, end - begin),
                                              is_complete && begin == 0);
    if (const auto* catalog = std::get_if<txn::CatalogPointer>(&result)) {
      previous = versions.earlier.emplace_back(*catalog);
      begin = end;
    }
  }
  versions.latest =
      compiler.load_changes(previous, changes.substr(begin), is_complete && begin == 0);
  return versions;
}

}  // namespace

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
        return compile_versions(compiler, previous, Bytes(changes), is_complete);
      },
      [this, end](CompiledVersions versions) {
        sql::Compiled<program::Catalog>& result = versions.latest;
        compiling_since_.reset();
        ++completion_count_;
        if (auto* error = std::get_if<Error>(&result)) {
          catalog_error_ = std::move(*error);
          return;
        }
        catalog_error_.reset();
        compiled_end_ = end;
        versions.earlier.push_back(std::get<txn::CatalogPointer>(std::move(result)));
        for (txn::CatalogPointer& catalog : versions.earlier) {
          destroy_in_background(background_, catalogs_.add_catalog(std::move(catalog)));
        }
      },
      std::nullopt);
}

}  // namespace firmdb::shard
