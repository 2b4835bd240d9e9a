#include "stream/revisions.h"

#include <ranges>

namespace meshtime::stream {
namespace {

/// Each takes a signature's check.
constexpr std::size_t kSuspectsAtOnce = 256;

}  // namespace

/// An event may have come under a later try, as the first to arrive stands for it.
void Revisions::heed_other_tries(Arrived& event, const OtherTries& others, const inquiry::CoverBook& covers) {
  const inquiry::Tries* tries = event.is_judged ? docket_.tries_of(event.id) : nullptr;
  if (tries != nullptr && tries->first != event.id) {
    heed_rival(archive_, covers, tries->first, event);
  } else if (!event.is_judged || event.verdict.caution.find("its try ") == std::string::npos) {
    for (auto [rival, end] = others.rivals.equal_range(event.id); rival != end; ++rival)
      heed_rival(archive_, covers, rival->second, event);
  }
}

void Revisions::tell(Arrived& event, const OtherTries& others, const inquiry::CoverBook& covers) {
  heed_other_tries(event, others, covers);
  if (event.is_fork) return;
  if (event.verdict.in_doubt) told_.set({Matter::doubt, event.id}, true, event.count);
  const Mark last{Matter::last_stamp, event.id};
  if (stands(last)) told_.set(last, true, event.count);
  if (wishes_.news && docket_.last_stamps().contains(event.id)) in_this_run_.insert(last);
  if (wishes_.only_new && reviews_ <= 1) given_[event.id.log].add({event.id.seq, event.id.seq + 1});
}

std::map<StampId, Arrived> Revisions::events_of(const std::vector<StampId>& stamps,
                                                const inquiry::CoverBook& covers) {
  std::map<StampId, Arrived> events;
  const auto find = [&](const std::vector<StampId>& ids) {
    std::vector<Arrived> found = look_up(archive_, covers, ids);
    OtherTries others = tries_.recall(found);
    for (Arrived& each : found) {
      if (others.firsts.contains(each.id)) continue;
      judge(each);
      heed_other_tries(each, others, covers);
      events.emplace(each.id, std::move(each));
    }
    return others;
  };
  const OtherTries others = find(stamps);
  const auto firsts = std::views::values(others.firsts);
  find({firsts.begin(), firsts.end()});
  return events;
}

std::optional<Revision> Revisions::on_try(const Arrived& again, const StampId& event,
                                          const inquiry::CoverBook& covers) {
  const Mark mark{Matter::doubt, event};
  std::optional<Arrived> given;
  if (std::vector<Arrived> found = look_up(archive_, covers, {event}); !found.empty() && !told_.has(mark))
    judge(given.emplace(std::move(found.front())));
  if (given && !given->verdict.in_doubt) heed_rival(archive_, covers, again.id, *given);
  if (!given || !given->verdict.in_doubt) return std::nullopt;
  told_.set(mark, true, again.count);
  if (wishes_.news && docket_.doubted().contains(event)) in_this_run_.insert(mark);
  return Revision{"doubt", std::move(*given), told_.sum()};
}

bool Revisions::stands(const Mark& mark) const {
  if (mark.matter == Matter::doubt) return docket_.doubted().contains(mark.id);
  const auto found = docket_.last_stamps().find(mark.id);
  return found != docket_.last_stamps().end() && (found->second || told_.has(mark));
}

bool Revisions::has_passing_news(const Mark& mark) const {
  if (!wishes_.news) return false;
  if (mark.matter == Matter::last_stamp)
    return docket_.last_stamps().contains(mark.id) != in_this_run_.contains(mark);
  return stands(mark) && docket_.doubted().at(mark.id) && !in_this_run_.contains(mark);
}

bool Revisions::review(const inquiry::CoverBook& covers) {
  bool is_known = true;
  if (!told_.is_known()) {
    std::vector<Mark> standing;
    for (const auto& [id, is_charged] : docket_.doubted()) {
      if (docket_.tries_of(id) == nullptr || events_of({id}, covers).contains(id))
        standing.push_back({Matter::doubt, id});
    }
    is_known = told_.identify(standing);
  }
  std::set<Mark> changed;
  const auto weigh = [&](const Mark& mark) {
    if (stands(mark) != told_.has(mark) || has_passing_news(mark)) changed.insert(mark);
  };
  for (const auto& [id, is_charged] : docket_.doubted()) weigh({Matter::doubt, id});
  for (const auto& [id, is_gone] : docket_.last_stamps()) weigh({Matter::last_stamp, id});
  for (const auto& [mark, count] : told_.marks()) weigh(mark);
  for (const Mark& mark : in_this_run_) weigh(mark);
  suspects_.assign(changed.begin(), changed.end());
  if (++reviews_ > 1) given_.clear();
  return is_known;
}

std::string_view Revisions::revise(Matter matter, const Arrived& event) {
  const Mark mark{matter, event.id};
  const bool is_doubt = matter == Matter::doubt;
  const bool stands_now = is_doubt ? event.verdict.in_doubt : stands(mark);
  // A judgement that lacks the reason for a doubt is no evidence against it.
  if (!stands_now && told_.has(mark) && !docket_.covers(told_.marks().at(mark))) return {};
  const bool is_passing = has_passing_news(mark);
  const bool was_told_in_this_run = in_this_run_.erase(mark) > 0;
  if (wishes_.news && (is_doubt ? stands_now : docket_.last_stamps().contains(event.id)))
    in_this_run_.insert(mark);
  bool is_changed = told_.set(mark, stands_now);
  // A doubt says more than any caution.
  if (!is_doubt && (event.verdict.in_doubt || (stands_now && was_told_in_this_run))) is_changed = false;
  if (wishes_.only_new && reviews_ == 1 && !given_[event.id.log].contains(event.id.seq)) is_changed = false;
  if (!is_changed && !is_passing) return {};
  return !is_doubt ? "caution" : stands_now ? "doubt" : is_changed ? "cleared" : "";
}

std::vector<Revision> Revisions::next(const inquiry::CoverBook& covers) {
  if (is_done()) return {};
  const Matter matter = suspects_.front().matter;
  std::vector<StampId> stamps;
  for (; !is_done() && suspects_.front().matter == matter && stamps.size() < kSuspectsAtOnce;
       suspects_.pop_front())
    stamps.push_back(suspects_.front().id);
  std::map<StampId, Arrived> events = events_of(stamps, covers);
  // It has been retired, so nothing more can be said of it.
  for (const StampId& id : stamps) {
    if (!events.contains(id) && !stands({matter, id})) told_.set({matter, id}, false);
  }
  std::vector<Revision> revisions;
  for (auto& [id, event] : events) {
    if (const std::string_view kind = revise(matter, event); !kind.empty())
      revisions.push_back({kind, std::move(event), told_.sum()});
  }
  return revisions;
}

}  // namespace meshtime::stream
