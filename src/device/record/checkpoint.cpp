#include "device/record/checkpoint.h"

#include "device/record/label.h"

#include "device/record/entry.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kCheckpointVersion = 1;

constexpr std::uint8_t kEd25519Note = 1;

Bytes joined(std::initializer_list<ByteView> pieces) {
  Writer out;
  for (const ByteView piece : pieces) out.raw(piece);
  return out.take();
}

}  // namespace

Digest merkle_parent(const Digest& left, const Digest& right, const Scheme& scheme) {
  return scheme.digest(joined({Bytes{1}, left, right}));
}

void MerkleTree::append(const Digest& leaf, const Scheme& scheme) {
  Digest peak = leaf;
  for (Seq below = size_++; below % 2 == 1; below /= 2) {
    peak = merkle_parent(peaks_.back(), peak, scheme);
    peaks_.pop_back();
  }
  peaks_.push_back(peak);
}

Digest MerkleTree::root(const Scheme& scheme) const {
  if (peaks_.empty()) return scheme.digest({});
  Digest root = peaks_.back();
  for (std::size_t i = peaks_.size() - 1; i-- > 0;) root = merkle_parent(peaks_[i], root, scheme);
  return root;
}

std::string checkpoint_origin(const LogId& log, const PublicKey& authority) {
  return joined_text("meshtime/", to_hex(ByteView(authority).first(8)), "/", log.device, "/",
                     to_hex(log.boot));
}

std::string checkpoint_text(const Checkpoint& checkpoint, const PublicKey& authority) {
  return joined_text(checkpoint_origin(checkpoint.log, authority), "\n", checkpoint.size, "\n",
                     to_base64(checkpoint.root), "\n");
}

bool verify_checkpoint(const Checkpoint& checkpoint, const Roster& roster) {
  return roster.verify_past(checkpoint.log.device, bytes_of(checkpoint_text(checkpoint, roster.authority())),
                            checkpoint.signature);
}

std::optional<SignedNote> checkpoint_note(const Checkpoint& checkpoint, const Roster& roster) {
  const std::string name = checkpoint_origin(checkpoint.log, roster.authority());
  const std::string text = checkpoint_text(checkpoint, roster.authority());
  for (const KeyTerm& term : roster.keys(checkpoint.log.device)) {
    if (!roster.scheme().verify(term.key, bytes_of(text), checkpoint.signature)) continue;
    const Bytes key = joined({Bytes{kEd25519Note}, term.key});
    const Digest digest = sha256(joined({bytes_of(name + "\n"), key}));
    const ByteView id = ByteView(digest).first(4);
    SignedNote note{text, name};
    auto& [signed_text, verifier_key] = note;
    signed_text.append("\n\u2014 ")
        .append(name)
        .append(" ")
        .append(to_base64(joined({id, checkpoint.signature}))) += "\n";
    verifier_key.append("+").append(to_hex(id)).append("+").append(to_base64(key));
    return note;
  }
  return std::nullopt;
}

Bytes encode_checkpoint(const Checkpoint& checkpoint) {
  Writer out;
  out.byte(kCheckpointVersion);
  write_log_id(out, checkpoint.log);
  out.varint(checkpoint.size);
  out.raw(checkpoint.root);
  out.raw(checkpoint.signature);
  return out.take();
}

std::optional<Checkpoint> decode_checkpoint(ByteView bytes) {
  Reader in(bytes);
  if (in.byte() != kCheckpointVersion) return std::nullopt;
  const Checkpoint read{read_log_id(in), in.varint(kMaxSeq + 1), in.array<32>(), in.array<64>()};
  return in.done() && read.log.stream == Stream::stamps ? std::optional(read) : std::nullopt;
}

}  // namespace meshtime
