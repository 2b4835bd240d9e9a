// Merkle checkpoints of a log of stamps: RFC 6962 trees, signed as C2SP notes.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "device/record/ids.h"
#include "device/roster/roster.h"

namespace meshtime {

Digest merkle_parent(const Digest& left, const Digest& right, const Scheme& scheme);

/// The root of a growing tree, in memory that grows with the logarithm of its size.
class MerkleTree {
 public:
  /// Takes the next `entry_hash`.
  void append(const Digest& leaf, const Scheme& scheme);
  [[nodiscard]] Digest root(const Scheme& scheme) const;
  [[nodiscard]] Seq size() const { return size_; }
  auto kept() { return std::tie(peaks_, size_); }

 private:
  std::vector<Digest> peaks_;  ///< The roots of the complete subtrees, largest first.
  Seq size_ = 0;
};

struct Checkpoint {
  LogId log;
  Seq size = 0;
  Digest root{};
  Signature signature{};

  friend bool operator==(const Checkpoint&, const Checkpoint&) = default;
};

/// The checkpoint's origin line, which is also the name of its key.
std::string checkpoint_origin(const LogId& log, const PublicKey& authority);
/// The three lines that the signature covers.
std::string checkpoint_text(const Checkpoint& checkpoint, const PublicKey& authority);
/// Signed by the log's device, with any key that it has held.
bool verify_checkpoint(const Checkpoint& checkpoint, const Roster& roster);

struct SignedNote {
  std::string text;          ///< The whole note, as other tools read it.
  std::string verifier_key;  ///< NAME+ID+KEY, as those tools take it.
};

/// Absent if the checkpoint does not verify.
std::optional<SignedNote> checkpoint_note(const Checkpoint& checkpoint, const Roster& roster);

/// The short form for the air and the disk. Decoding checks the form alone.
Bytes encode_checkpoint(const Checkpoint& checkpoint);
std::optional<Checkpoint> decode_checkpoint(ByteView bytes);

}  // namespace meshtime
