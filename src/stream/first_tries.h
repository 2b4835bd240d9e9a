// Remembers which try of each retry key reached an archive first. That one is the event, for every consumer.
#pragma once

#include "host/store/database.h"
#include "stream/arrived.h"

namespace meshtime::stream {

/// In the archive's folder.
inline constexpr const char* kTriesFile = "tries.db";

/// What the index knows of a batch's stamps.
struct OtherTries {
  std::map<StampId, StampId> firsts;       ///< For each that is a later try.
  std::multimap<StampId, StampId> rivals;  ///< For each event, those that came later or never came.
};

/// Its file is only an index, which all consumers share and any can make again. One that cannot write to the
/// archive, or finds the index locked for long, makes its own.
class FirstTries {
 public:
  /// The archive must outlive it.
  FirstTries(const inquiry::Archive& archive, archive::Cursor start, std::size_t threads)
      : archive_(archive), threads_(threads), taken_to_(start), unkeyed_from_(start) {}
  ~FirstTries();
  FirstTries(const FirstTries&) = delete;
  FirstTries& operator=(const FirstTries&) = delete;

  /// Takes each batch from `start` on.
  OtherTries take(const Batch& batch);
  /// The same, of stamps that have been in a batch.
  OtherTries recall(const std::vector<Arrived>& stamps) {
    return take({.stamps = stamps, .start = taken_to_, .end = taken_to_});
  }

 private:
  OtherTries take(const Batch& batch, const std::filesystem::path& folder);
  OtherTries take(const Batch& batch, Database&& index);

  const inquiry::Archive& archive_;
  std::size_t threads_;
  archive::Cursor taken_to_;
  archive::Cursor unkeyed_from_;  ///< No stamp that it has taken since then has a key.
  archive::Cursor looked_to_;     ///< How far it has itself sought rivals.
  std::filesystem::path own_folder_;
};

}  // namespace meshtime::stream
