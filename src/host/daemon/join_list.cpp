#include "host/daemon/join_list.h"

namespace meshtime {

void JoinList::add(const JoinRequest& request, Counter now) {
  Told* told = &told_[request.gateway];
  std::deque<Heard>* part = &told->parts[request.heard_by];
  const std::size_t dropped = std::erase_if(
      *part, [&](const Heard& each) { return each.key == request.key || now - each.at > kListedFor; });
  part->push_back({request.key, now});
  told->size = told->size + 1 - dropped;
  size_ = size_ + 1 - dropped;
  if (part->size() <= kMaxHeardByOne) {
    if (size_ <= kMaxRequests) return;
    told = &std::ranges::max_element(told_, {}, [](const auto& each) { return each.second.size; })->second;
    part = &std::ranges::max_element(told->parts, {}, [](const auto& each) {
              return each.second.size();
            })->second;
  }
  part->pop_front();
  --told->size;
  --size_;
}

ipc::Newcomers JoinList::list(Counter now) const {
  std::map<PublicKey, ipc::Newcomers::Request> by_key;
  for (const auto& [gateway, told] : told_) {
    for (const auto& [device, part] : told.parts) {
      for (const auto& [key, at] : part) {
        if (now - at > kListedFor) continue;
        auto& request = by_key.try_emplace(key, ipc::Newcomers::Request{key, now - at}).first->second;
        request.age = std::min(request.age, now - at);
        if (std::ranges::count(request.heard_by, device) == 0) request.heard_by.push_back(device);
      }
    }
  }
  ipc::Newcomers all;
  for (auto& [key, request] : by_key) all.requests.push_back(std::move(request));
  std::ranges::sort(all.requests, {}, &ipc::Newcomers::Request::age);
  return all;
}

}  // namespace meshtime
