#include "device/lineage/archive_news.h"

#include <algorithm>

#include "device/record/archive_proof.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxTelling = 24;
constexpr std::size_t kMaxUntold = HolderTable::kMaxKnown + kMaxHeldSpans + kMaxRoutes;
constexpr std::size_t kMaxInOneRequest = 32;
constexpr Nanos kPatience = 20 * kSecond;
constexpr Nanos kLongestRest = 1800 * kSecond;
/// A collector frees a device's logs one after another.
constexpr Nanos kGather = 500 * kMillisecond;

}  // namespace

void ArchiveNews::open() {
  context_.disk.read({keys_under(table_key(Table::notices), 1)}, [this](DiskResult& result) {
    if (result.rows.empty() || result.rows[0].empty()) return;
    for (Reader in(result.rows[0][0].value); !in.rest().empty() && notices_.size() < kMaxNotices;) {
      Notice notice{read_log_id(in), in.varint(), static_cast<Kind>(in.byte())};
      const ByteView proof = in.sized();
      notice.proof.assign(proof.begin(), proof.end());
      notice.untold.resize(in.varint(kMaxUntold));
      for (Route& route : notice.untold) route = read_devices(in, kMaxHops);
      std::erase(notice.untold, Route{});
      if (in.ok()) notices_.push_back(std::move(notice));
    }
    due_ = context_.now + kPatience;
  });
}

void ArchiveNews::save() {
  Writer out;
  for (const Notice& notice : notices_) {
    write_log_id(out, notice.log);
    out.varint(notice.first);
    out.byte(static_cast<std::uint8_t>(notice.kind));
    out.sized(notice.proof);
    out.varint(notice.untold.size());
    for (const Route& route : notice.untold) write_devices(out, route);
  }
  context_.disk.write_lazily({table_key(Table::notices), out.take()}, context_.now);
}

void ArchiveNews::announce(const LogId& log, Seq first, Kind kind, ByteView proof) {
  const LogState* state = store_.find(log);
  if (state == nullptr || log.device != context_.self()) return;
  Notice notice{log, first, kind, Bytes(proof.begin(), proof.end()), state->far_holders};
  const auto add = [&](DeviceId holder) {
    if (std::count(notice.untold.begin(), notice.untold.end(), Route{holder}) == 0)
      notice.untold.push_back({holder});
  };
  for (const HeldSpan& held : state->held_spans) add(held.holder);
  // Any neighbour may have a copy whose receipt was lost.
  for (const HolderTable::Holder* holder : holders_.in_reach()) {
    if (log.stream == Stream::stamps) add(holder->device);
  }
  notices_.remove_if(
      [&](const Notice& old) { return old.log == log && old.first == first && old.kind == kind; });
  if (notices_.size() == kMaxNotices) notices_.pop_front();
  if (!notice.untold.empty()) notices_.push_back(std::move(notice));
  save();
  rest_ = 0;
  due_ = std::min(due_, context_.now + kGather);
}

void ArchiveNews::on_timer() {
  if (context_.now < due_) return;
  const std::vector<const HolderTable::Holder*> reach = holders_.in_reach();
  for (const Notice& notice : notices_) {
    for (const Route& route : notice.untold) {
      const bool open = std::count(reach.begin(), reach.end(), holders_.find(route.front())) > 0;
      if (open && telling_.size() < kMaxTelling && std::count(telling_.begin(), telling_.end(), route) == 0)
        tell(route);
    }
  }
  rest_ = std::clamp(2 * rest_, kPatience + kSecond, kLongestRest);
  due_ = notices_.empty() ? Counter::never() : context_.now + rest_;
}

void ArchiveNews::tell(const Route& route) {
  Writer request;
  request.byte(static_cast<std::uint8_t>(Errand::free));
  std::vector<Bytes> told;
  for (const Notice& notice : notices_) {
    if (told.size() == kMaxInOneRequest || std::count(notice.untold.begin(), notice.untold.end(), route) == 0)
      continue;
    write_log_id(request, notice.log);
    request.byte(static_cast<std::uint8_t>(notice.kind));
    request.sized(notice.proof);
    told.push_back(notice.proof);
  }
  telling_.push_back(route);
  router_.request({route}, request.view(), kPatience,
                  [this, route, told](const Route& taken, ByteView reply) {
                    std::erase(telling_, route);
                    if (taken.empty() || reply.empty()) return;
                    for (Notice& notice : notices_) {
                      if (std::count(told.begin(), told.end(), notice.proof) > 0)
                        std::erase(notice.untold, route);
                    }
                    notices_.remove_if([](const Notice& notice) { return notice.untold.empty(); });
                    save();
                    if (told.size() == kMaxInOneRequest) due_ = context_.now;
                  });
}

bool ArchiveNews::on_news(ByteView request) {
  Reader in(request.subspan(1));
  for (std::size_t count = 0; !in.rest().empty() && count < kMaxInOneRequest; ++count) {
    const LogId log = read_log_id(in);
    const auto kind = static_cast<Kind>(in.byte());
    const ByteView proof = in.sized();
    if (store_.find(log) == nullptr) continue;
    if (kind == Kind::uplinked) {
      if (const auto archived = verify_archive_proof(proof, context_.roster()))
        store_.mark_archived(archived->log, {0, archived->end});
    } else if (const auto collected = decode_acknowledgement(proof);
               collected && verify_acknowledgement(*collected, context_.roster())) {
      if (!pruner_.free(collected->log, {collected->first, collected->end})) return false;
    }
  }
  return in.done();
}

}  // namespace meshtime
