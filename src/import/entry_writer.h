// Makes names in the cluster equal to their sources, whatever an earlier run has left there.
#pragma once

#include <span>

#include "import/import_context.h"
#include "import/request_pipeline.h"

namespace canopy::importer {

// Each method queues requests, and its items must stay valid until `flush_requests`. Failures go
// to the context. Not thread-safe.
class EntryWriter {
 public:
  explicit EntryWriter(ImportContext& context) : context_(context), pipeline_(context.options) {}

  // `items` have one parent, and are in the order of hash_name. Sets their `destination`.
  void create_entries(std::span<ImportItem* const> items);
  // Sets the `destination` of `item`.
  void create_link(ImportItem& item, const LinkTarget& target);
  // Fails for a directory that is not empty. Runs `on_success` unless it is null.
  void remove_entry(const ImportItem& item, const Attributes& existing,
                    std::function<void()> on_success = {});
  // The owner, the mode and the times.
  void set_attributes(const ImportItem& item);
  void set_xattrs(ImportItem& item);
  // Also removes the xattrs that the source lacks.
  void replace_xattrs(ImportItem& item);

  // Makes progress without blocking. Returns whether the queued requests have completed.
  bool poll_requests() { return pipeline_.poll_requests(); }
  void flush_requests();

 private:
  void handle_batch_response(std::span<ImportItem* const> items, const Response& response);
  void handle_existing_entry(ImportItem& item);
  void keep_or_replace_entry(ImportItem& item, const Response& existing, bool is_kept);
  void fetch_attributes(const ImportItem& item, RequestPipeline::Callback on_success);
  void replace_entry(const ImportItem& item, const Attributes& existing,
                     std::function<void()> create);
  // `description` is for the problem if `request` fails.
  void add_request(const ImportItem& item, Request request, const char* description,
                   RequestPipeline::Callback on_success = {});
  void record_changed_directory(const ImportItem& item);

  ImportContext& context_;
  RequestPipeline pipeline_;
  // Those whose mtime a link or an unlink has changed.
  std::vector<std::shared_ptr<const ImportDirectory>> changed_directories_;
};

}  // namespace canopy::importer
