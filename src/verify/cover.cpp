#include "verify/cover.h"

#include <algorithm>

#include "common/base/error.h"
#include "device/record/checkpoint.h"

namespace meshtime {
namespace {

constexpr std::string_view kLabel = "meshtime cover\n";
constexpr std::size_t kLongestPath = 40;

}  // namespace

Bytes encode_cover_proof(const CoverProof& proof) {
  Writer out;
  out.raw(bytes_of(kLabel));
  out.varint(proof.first);
  out.varint(proof.end);
  out.varint(proof.path.size());
  for (const Digest& step : proof.path) out.raw(step);
  return out.take();
}

std::optional<CoverProof> decode_cover_proof(ByteView bytes) {
  Reader in(bytes);
  if (!std::ranges::equal(in.array<kLabel.size()>(), bytes_of(kLabel))) return std::nullopt;
  CoverProof proof{in.varint(kMaxSeq), in.varint(kMaxSeq + 1)};
  proof.path.resize(in.varint(kLongestPath));
  for (Digest& step : proof.path) step = in.array<sizeof(Digest)>();
  return in.done() ? std::optional(proof) : std::nullopt;
}

bool proves_cover(const CoverProof& proof, const LogId& log, Seq seq, const Digest& hash,
                  const Roster& newest) {
  if (seq < proof.first || seq >= proof.end) return false;
  Digest node = hash;
  auto step = proof.path.begin();
  for (Seq at = seq - proof.first, last = proof.end - proof.first - 1; last > 0; at /= 2, last /= 2) {
    if ((at ^ 1U) > last) continue;
    if (step == proof.path.end()) return false;
    node = at % 2 == 0 ? merkle_parent(node, *step, newest.scheme())
                       : merkle_parent(*step, node, newest.scheme());
    ++step;
  }
  return step == proof.path.end() &&
         std::ranges::any_of(newest.covers(log.device), [&](const LogCover& cover) {
           return log_of(cover) == log && cover.first == proof.first && cover.end == proof.end &&
                  cover.root == node;
         });
}

/// Pairing from the left, and moving an odd node up as it is, gives RFC 6962's tree.
CoverTree::CoverTree(const LogId& log, Seq first, std::vector<Digest> hashes, const Scheme& scheme)
    : log_(log), first_(first) {
  ensure(!hashes.empty(), "a cover holds an entry");
  levels_.push_back(std::move(hashes));
  while (levels_.back().size() > 1) {
    const std::vector<Digest>& below = levels_.back();
    std::vector<Digest> level;
    for (std::size_t at = 0; at < below.size(); at += 2)
      level.push_back(at + 1 < below.size() ? merkle_parent(below[at], below[at + 1], scheme) : below[at]);
    levels_.push_back(std::move(level));
  }
}

LogCover CoverTree::cover() const {
  return {.device = log_.device,
          .boot = log_.boot,
          .stream = static_cast<std::uint8_t>(log_.stream),
          .first = first_,
          .end = first_ + levels_.front().size(),
          .root = levels_.back().front(),
          .last = levels_.front().back()};
}

CoverProof CoverTree::proof(Seq seq) const {
  CoverProof proof{first_, first_ + levels_.front().size()};
  Seq at = seq - first_;
  for (const std::vector<Digest>& level : levels_) {
    if ((at ^ 1U) < level.size()) proof.path.push_back(level[at ^ 1U]);
    at /= 2;
  }
  return proof;
}

}  // namespace meshtime
