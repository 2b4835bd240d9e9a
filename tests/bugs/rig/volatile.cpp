// A file system in memory that knows what has been synced, so that it can show what a power cut would leave.
// Usage: volatile MOUNT_POINT [FOLDER_TO_LOAD]. _disks.py gives it orders on standard input.
// Names become durable in order, as in a journal. Each folder in its root has a journal of its own.
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <fnmatch.h>
#include <array>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <sstream>
#include <vector>

using namespace std;
using Id = uint64_t;
constexpr uint64_t kPage = 4096;
using Page = array<char, kPage>;
using Pages = map<uint64_t, shared_ptr<const Page>>;

struct Node {
  uint32_t mode = 0, uid = 0, gid = 0, links = 1;
  Id disk = 1;
  timespec changed{};
  string name, target;
  map<string, Id> names, saved_names;
  Pages pages, saved_pages;
  set<uint64_t> dirty;
  uint64_t size = 0, saved_size = 0;
};
struct Naming {
  Id folder;
  string name;
  Id node;
};
struct State {
  map<Id, Node> nodes;
  map<Id, vector<vector<Naming>>> journals;
} now;
struct Sync {
  uint64_t request;
  Id node;
  double due;
  bool fails;
};

int channel;
Id last_id = 1;
vector<pair<string, State>> instants;
vector<Sync> syncs;
map<Id, int> opened;
map<uint64_t, vector<pair<string, Id>>> listings;
bool recording, frozen, off;
double latency;
string pattern, action;
long skip, times, hits;
Id small_disk;
uint64_t its_pages;

double clock_s() { return chrono::duration<double>(chrono::steady_clock::now().time_since_epoch()).count(); }
void touch(Node& node) { clock_gettime(CLOCK_REALTIME, &node.changed); }
void set_name(map<string, Id>& names, const Naming& each) {
  each.node ? void(names[each.name] = each.node) : void(names.erase(each.name));
}

void rename_all(const vector<Naming>& step) {
  for (const Naming& each : step) {
    Node& folder = now.nodes[each.folder];
    if (folder.names.count(each.name)) --now.nodes[folder.names[each.name]].links;
    if (each.node) ++now.nodes[each.node].links, now.nodes[each.node].name = each.name;
    set_name(folder.names, each);
    touch(folder);
  }
  now.journals[now.nodes[step[0].folder].disk].push_back(step);
}

Id make(Id folder, const string& name, uint32_t mode, uint32_t uid, uint32_t gid) {
  const Id id = ++last_id;
  now.nodes[id] = {mode, uid, gid, 0, folder == 1 && S_ISDIR(mode) ? id : now.nodes[folder].disk};
  touch(now.nodes[id]);
  rename_all({{folder, name, id}});
  return id;
}

void put(Node& node, uint64_t at, const char* bytes, uint64_t count) {
  for (uint64_t done = 0, step; done < count; done += step) {
    const uint64_t number = (at + done) / kPage, within = (at + done) % kPage;
    auto page = node.pages.count(number) ? make_shared<Page>(*node.pages[number]) : make_shared<Page>();
    memcpy(page->data() + within, bytes + done, step = min(count - done, kPage - within));
    node.pages[number] = page;
    node.dirty.insert(number);
  }
  node.size = max(node.size, at + count);
  touch(node);
}

uint64_t pages_on(Id disk) {
  uint64_t used = 0;
  for (auto& [id, node] : now.nodes)
    used += node.disk == disk && (node.links || opened[id]) ? node.pages.size() : 0;
  return used;
}

uint64_t room_for(const Node& node) {
  return node.disk == small_disk ? its_pages - min(its_pages, pages_on(small_disk)) : 1 << 22;
}

// How many of those bytes there is room for.
uint64_t fitting(const Node& node, uint64_t at, uint64_t count) {
  for (uint64_t page = at / kPage, room = room_for(node); page * kPage < at + count; ++page)
    if (!node.pages.count(page) && room-- == 0) return max(at, page * kPage) - at;
  return count;
}

void resize(Node& node, uint64_t size) {
  if (size < node.size && size % kPage) put(node, size, Page{}.data(), kPage - size % kPage);
  node.pages.erase(node.pages.lower_bound((size + kPage - 1) / kPage), node.pages.end());
  for (auto each = node.saved_pages.lower_bound((size + kPage - 1) / kPage); each != node.saved_pages.end();
       ++each)
    node.dirty.insert(each->first);
  node.size = size;
  touch(node);
}

void save(Id id) {
  Node& node = now.nodes[id];
  for (uint64_t each : node.dirty)
    node.pages.count(each) ? void(node.saved_pages[each] = node.pages[each])
                           : void(node.saved_pages.erase(each));
  node.dirty.clear();
  node.saved_size = node.size;
  for (auto& [disk, journal] : now.journals) {
    size_t end = 0;
    for (size_t step = 0; step < journal.size(); ++step)
      for (const Naming& each : journal[step]) end = each.folder == id || each.node == id ? step + 1 : end;
    for (size_t step = 0; step < end; ++step)
      for (const Naming& each : journal[step]) set_name(now.nodes[each.folder].saved_names, each);
    journal.erase(journal.begin(), journal.begin() + end);
  }
  if (S_ISDIR(node.mode))
    erase_if(now.nodes, [](auto& each) {
      return S_ISREG(each.second.mode) && !each.second.links && !opened[each.first] &&
             now.journals[each.second.disk].empty();
    });
}

// What is left of the unsynced: "none"; "all"; only its "names"; some pages, with the new ones "ordered";
// "any" pages; or any "sectors".
void lose(State& state, const string& how, mt19937& random) {
  for (auto& [disk, journal] : state.journals) {
    journal.resize(how == "none"                    ? 0
                   : how == "all" || how == "names" ? journal.size()
                                                    : random() % (journal.size() + 1));
    for (auto& step : journal)
      for (auto& each : step) set_name(state.nodes[each.folder].saved_names, each);
  }
  if (how == "none" || how == "names") return;
  for (auto& [id, node] : state.nodes) {
    const uint64_t old = node.saved_size, share = 30 + random() % 65;
    if (how == "ordered" && node.size > old)
      node.saved_size =
          random() % 2
              ? old
              : max(old, min(node.size, (old + random() % (node.size - old + kPage)) / kPage * kPage));
    else if (how == "all" || random() % 4)
      node.saved_size = node.size;
    for (uint64_t each : node.dirty) {
      const bool in_order =
          how == "all" || (how == "ordered" && (each + 1) * kPage > old && node.saved_size > old);
      if (!node.pages.count(each) || (!in_order && random() % 100 >= share)) continue;
      auto page = make_shared<Page>(*node.pages[each]);
      const Page before = node.saved_pages.count(each) ? *node.saved_pages[each] : Page{};
      if (const size_t from = random() % 8 * 512; how == "sectors" && random() % 3 == 0)
        memcpy(page->data() + from, before.data() + from, kPage - from);
      node.saved_pages[each] = page;
    }
  }
}

void dump(State& state, Id id, const string& path, map<Id, string>& done) {
  Node& node = state.nodes[id];
  if (!done.emplace(id, path).second) return void(!link(done[id].c_str(), path.c_str()));
  if (S_ISDIR(node.mode)) {
    mkdir(path.c_str(), node.mode);
    for (auto& [name, each] : node.saved_names) dump(state, each, path + "/" + name, done);
  } else if (S_ISLNK(node.mode)) {
    (void)!symlink(node.target.c_str(), path.c_str());
  } else if (mknod(path.c_str(), node.mode, 0) == 0 && S_ISREG(node.mode)) {
    const int file = open(path.c_str(), O_WRONLY);
    for (auto& [number, page] : node.saved_pages) (void)!pwrite(file, page->data(), kPage, number * kPage);
    (void)!ftruncate(file, node.saved_size);
    close(file);
  }
  const timespec both[] = {node.changed, node.changed};
  utimensat(AT_FDCWD, path.c_str(), both, AT_SYMLINK_NOFOLLOW);
}

void load(Id folder, const filesystem::path& from) {
  for (const filesystem::path& path : filesystem::directory_iterator(from)) {
    struct stat found;
    lstat(path.c_str(), &found);
    const Id id = make(folder, path.filename(), found.st_mode, found.st_uid, found.st_gid);
    Node& node = now.nodes[id];
    if (S_ISDIR(found.st_mode)) load(id, path);
    if (S_ISLNK(found.st_mode)) node.target = read_symlink(path);
    if (S_ISREG(found.st_mode)) {
      const int file = open(path.c_str(), O_RDONLY);
      Page page;
      for (long at = 0, count; (count = pread(file, page.data(), kPage, at)) > 0; at += count)
        if (page != Page{}) put(node, at, page.data(), count);
      node.size = found.st_size;
      close(file);
    }
    node.changed = found.st_mtim;
    save(id);
  }
}

void reply(uint64_t request, int error, const void* body = nullptr, size_t size = 0) {
  fuse_out_header head{uint32_t(sizeof head + size), -error, request};
  iovec parts[] = {{&head, sizeof head}, {const_cast<void*>(body), size}};
  (void)!writev(channel, parts, 2);
}
template <class T>
void give(uint64_t request, const T& body) {
  reply(request, 0, &body, sizeof body);
}

fuse_attr attributes(Id id) {
  const Node& node = now.nodes[id];
  const uint64_t s = node.changed.tv_sec, size = S_ISLNK(node.mode) ? node.target.size() : node.size;
  const uint32_t ns = node.changed.tv_nsec;
  return {id, size,      (size + 511) / 512, s,        s,        s, ns,   ns,
          ns, node.mode, node.links,         node.uid, node.gid, 0, kPage};
}
fuse_entry_out entry(Id id) { return {id, 0, 1000, 1000, 0, 0, attributes(id)}; }

void serve(const fuse_in_header& head, const char* in) {
  const uint64_t request = head.unique;
  const Id id = head.nodeid;
  if (head.opcode == FUSE_FORGET || head.opcode == FUSE_BATCH_FORGET || head.opcode == FUSE_INTERRUPT) return;
  if (head.opcode == FUSE_INIT)
    return give(request, fuse_init_out{7, 31, 0, FUSE_BIG_WRITES, 16, 12, 128 << 10, 1});
  if (off) return reply(request, EIO);
  if (!now.nodes.count(id)) return reply(request, ENOENT);
  Node& node = now.nodes[id];
  switch (head.opcode) {
    case FUSE_LOOKUP:
      return node.names.count(in) ? give(request, entry(node.names[in])) : reply(request, ENOENT);
    case FUSE_SETATTR: {
      auto& to = *(fuse_setattr_in*)in;
      if (to.valid & FATTR_MODE) node.mode = (node.mode & S_IFMT) | (to.mode & 07777);
      if (to.valid & FATTR_UID) node.uid = to.uid;
      if (to.valid & FATTR_GID) node.gid = to.gid;
      if (to.valid & FATTR_SIZE) resize(node, to.size);
      if (to.valid & FATTR_MTIME) node.changed = {time_t(to.mtime), to.mtimensec};
    }
      [[fallthrough]];
    case FUSE_GETATTR:
      return give(request, fuse_attr_out{1000, 0, 0, attributes(id)});
    case FUSE_READLINK:
      return reply(request, 0, node.target.data(), node.target.size());
    case FUSE_SYMLINK:
      now.nodes[make(id, in, S_IFLNK | 0777, head.uid, head.gid)].target = in + strlen(in) + 1;
      return give(request, entry(last_id));
    case FUSE_MKNOD:
      return give(request, entry(make(id, in + sizeof(fuse_mknod_in), ((fuse_mknod_in*)in)->mode, head.uid,
                                      head.gid)));
    case FUSE_MKDIR:
      return give(request, entry(make(id, in + sizeof(fuse_mkdir_in), S_IFDIR | ((fuse_mkdir_in*)in)->mode,
                                      head.uid, head.gid)));
    case FUSE_CREATE:
      ++opened[make(id, in + sizeof(fuse_create_in), ((fuse_create_in*)in)->mode, head.uid, head.gid)];
      return give(request, pair(entry(last_id), fuse_open_out{0, FOPEN_DIRECT_IO}));
    case FUSE_LINK:
      rename_all({{id, in + sizeof(fuse_link_in), ((fuse_link_in*)in)->oldnodeid}});
      return give(request, entry(((fuse_link_in*)in)->oldnodeid));
    case FUSE_UNLINK:
    case FUSE_RMDIR:
      if (!node.names.count(in)) return reply(request, ENOENT);
      if (!now.nodes[node.names[in]].names.empty()) return reply(request, ENOTEMPTY);
      rename_all({{id, in, 0}});
      return reply(request, 0);
    case FUSE_RENAME: {
      const char *from = in + sizeof(fuse_rename_in), *to = from + strlen(from) + 1;
      const Id folder = ((fuse_rename_in*)in)->newdir;
      auto& there = now.nodes[folder].names;
      if (!node.names.count(from)) return reply(request, ENOENT);
      if (there.count(to) && !now.nodes[there[to]].names.empty()) return reply(request, ENOTEMPTY);
      rename_all({{folder, to, node.names[from]}, {id, from, 0}});
      return reply(request, 0);
    }
    case FUSE_OPEN:
      ++opened[id];
      return give(request, fuse_open_out{0, FOPEN_DIRECT_IO});
    case FUSE_RELEASE:
      --opened[id];
      return reply(request, 0);
    case FUSE_READ: {
      auto& want = *(fuse_read_in*)in;
      string bytes(min<uint64_t>(want.size, node.size - min(node.size, want.offset)), 0);
      for (uint64_t done = 0, step; done < bytes.size(); done += step) {
        const uint64_t at = want.offset + done;
        step = min(bytes.size() - done, kPage - at % kPage);
        if (auto page = node.pages.find(at / kPage); page != node.pages.end())
          memcpy(&bytes[done], page->second->data() + at % kPage, step);
      }
      return reply(request, 0, bytes.data(), bytes.size());
    }
    case FUSE_WRITE: {
      const uint32_t count = fitting(node, ((fuse_write_in*)in)->offset, ((fuse_write_in*)in)->size);
      if (!count) return reply(request, ENOSPC);
      put(node, ((fuse_write_in*)in)->offset, in + sizeof(fuse_write_in), count);
      return give(request, fuse_write_out{count});
    }
    case FUSE_FALLOCATE:
      if (auto& room = *(fuse_fallocate_in*)in; room.mode == 0)
        node.size = max(node.size, room.offset + room.length);
      return reply(request, ((fuse_fallocate_in*)in)->mode > FALLOC_FL_KEEP_SIZE ? EOPNOTSUPP : 0);
    case FUSE_STATFS:
      return give(request, fuse_statfs_out{{1 << 22, room_for(node), room_for(node), 1 << 20, 1 << 20, kPage,
                                            255, kPage}});
    case FUSE_OPENDIR:
      listings[request] = {node.names.begin(), node.names.end()};
      return give(request, fuse_open_out{request});
    case FUSE_RELEASEDIR:
      listings.erase(((fuse_release_in*)in)->fh);
      return reply(request, 0);
    case FUSE_READDIR: {
      auto& want = *(fuse_read_in*)in;
      string bytes;
      for (uint64_t at = want.offset; at < listings[want.fh].size() && bytes.size() + 300 < want.size; ++at) {
        auto& [name, each] = listings[want.fh][at];
        const fuse_dirent line{each, at + 1, uint32_t(name.size()), 0};
        bytes.append((char*)&line, FUSE_NAME_OFFSET).append(name);
        bytes.resize(FUSE_DIRENT_ALIGN(bytes.size()));
      }
      return reply(request, 0, bytes.data(), bytes.size());
    }
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR: {
      const string what = node.name + ":" + to_string(node.dirty.size());
      if (recording) instants.emplace_back(what, now);
      const bool hit = times > 0 && fnmatch(pattern.c_str(), what.c_str(), FNM_EXTMATCH) == 0 && skip-- <= 0;
      times -= hit, hits += hit;
      return syncs.push_back(
          {request, id, hit && action == "hold" ? 1e18 : clock_s() + latency, hit && action == "fail"});
    }
    default:
      return reply(request, ENOSYS);
  }
}

string obey(istringstream line) {
  string order, how, path;
  line >> order;
  if (order == "latency") line >> latency;
  if (order == "arm") line >> action >> pattern >> skip >> times, hits = 0;
  if (order == "hits") return to_string(hits);
  if (order == "release") {
    line >> times, hits = 0;
    for (Sync& each : syncs) each.due = 0;
  }
  if (order == "room") {
    small_disk = line >> path >> its_pages ? now.nodes[1].names.at(path) : 0;
    its_pages += pages_on(small_disk);
  }
  if (order == "record") line >> recording;
  if (order == "freeze") frozen = true;
  if (order == "off") {
    off = true, frozen = false;
    for (Sync& each : syncs) reply(each.request, EIO);
    syncs.clear();
  }
  if (order == "mark") instants.emplace_back("now", now);
  if (order == "instants") {
    for (auto& each : instants) how += each.first + " ";
    return how;
  }
  if (order == "image") {
    long instant, seed;
    line >> instant >> how >> seed >> path;
    State state = instant < 0 ? now : instants.at(instant).second;
    mt19937 random(seed);
    map<Id, string> done;
    lose(state, how, random);
    dump(state, 1, path, done);
  }
  return "done";
}

int main(int count, char** words) {
  umask(0);
  now.nodes[1] = {S_IFDIR | 0700};
  now.nodes[1].name = "root";
  if (count > 2) load(1, words[2]);
  channel = open("/dev/fuse", O_RDWR | O_NONBLOCK);
  const string options = "fd=" + to_string(channel) + ",rootmode=40000,user_id=0,group_id=0,allow_other";
  if (mount("volatile", words[1], "fuse", 0, options.c_str()) != 0) return perror("mount"), 1;
  dprintf(1, "ready\n");
  for (vector<char> buffer(256 << 10);;) {
    double wait = 1;
    if (!frozen)
      erase_if(syncs, [&](const Sync& each) {
        if (each.due > clock_s()) return wait = min(wait, each.due - clock_s()), false;
        // As in Linux, the pages of a failed sync stay in memory, and count as clean.
        each.fails ? now.nodes[each.node].dirty.clear() : save(each.node);
        return reply(each.request, each.fails ? EIO : 0), true;
      });
    pollfd both[] = {{0, POLLIN}, {frozen ? -1 : channel, POLLIN}};
    poll(both, 2, int(max(wait, 0.) * 1000) + 1);
    if (both[0].revents) {
      const long size = read(0, buffer.data(), buffer.size());
      if (size <= 0) return 0;
      dprintf(1, "%s\n", obey(istringstream(string(buffer.data(), size))).c_str());
    } else if (both[1].revents) {
      if (read(channel, buffer.data(), buffer.size()) > 0)
        serve(*(fuse_in_header*)buffer.data(), buffer.data() + sizeof(fuse_in_header));
      else if (errno == ENODEV)
        return 0;
    }
  }
}
