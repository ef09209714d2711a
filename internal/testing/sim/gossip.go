package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/detect/swim"
)

const exchangeTimeout = 3 * time.Second

// gossiper drives the swim.Node of one process.
type gossiper struct {
	*swim.Node
	host    *host
	timer   *timer
	watches []service.Endpoint
	// observeMember receives the changes of the member list.
	observeMember func(service.Member)
}

func (h *host) getGossipAddress() string { return fmt.Sprintf("host-%d:7400", h.index) }

func (h *host) startGossip(role service.Role, observeMember func(service.Member)) {
	c := h.cluster
	config := swim.Config{
		Profile:   swim.Profile{Name: h.name, Role: role, Address: h.getGossipAddress()},
		ProcessID: uint64(c.now)<<8 + uint64(h.processID), Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)),
	}
	for _, seed := range c.voters {
		config.SeedAddresses = append(config.SeedAddresses, seed.getGossipAddress())
	}
	h.gossip = &gossiper{Node: swim.New(config, h.getTime()), host: h, observeMember: observeMember}
	h.gossip.timer = h.newTimer(h.gossip.performEffects)
	h.gossip.timer.requestCall(h.getTime())
}

func (g *gossiper) performEffects() {
	h, c := g.host, g.host.cluster
	g.SetBacklog(len(h.deferred) > 0 && !h.isBusy)
	effects := g.Advance(h.getTime())
	for _, packet := range effects.Packets {
		to := c.hostsByAddress[packet.Address]
		c.network.send(route{h, to, channelDatagram}, len(packet.Payload), func() {
			c.checker.requireSuccess(to.gossip.HandlePacket(to.getTime(), packet.Payload))
			to.gossip.performEffects()
		})
	}
	for _, request := range effects.Exchanges {
		g.exchangeState(request)
	}
	g.watches = slices.DeleteFunc(g.watches, func(watched service.Endpoint) bool { return slices.Contains(effects.StoppedWatches, watched) })
	g.watches = append(g.watches, effects.StartedWatches...)
	for _, changed := range effects.Changes {
		if changed.State == service.Dead && c.hostsByAddress[changed.Address].isRunning {
			c.falseDeathCount++
		}
		g.observeMember(changed)
	}
	g.timer.requestCall(g.Deadline())
}

func (g *gossiper) exchangeState(request swim.Message) {
	h, c, isFinished := g.host, g.host.cluster, false
	to := c.hostsByAddress[request.Address]
	finishOnce := func(finish func()) func() {
		return func() {
			if !isFinished {
				isFinished = true
				finish()
				g.performEffects()
			}
		}
	}
	h.schedule(exchangeTimeout, finishOnce(func() { g.FailExchange(h.getTime(), request.Address) }))
	c.network.sendRequest(h, to, func() (int, func()) {
		reply, err := to.gossip.AnswerExchange(to.getTime(), request.Payload)
		c.checker.requireSuccess(err)
		to.gossip.performEffects()
		return len(reply), finishOnce(func() { c.checker.requireSuccess(g.FinishExchange(h.getTime(), request.Address, reply)) })
	})
}

// refuseWatchers is the kernel's answer to the redials of the members that watched an exited process.
func (h *host) refuseWatchers() {
	endpoint := service.Endpoint{Name: h.name, Address: h.getGossipAddress()}
	for _, observer := range h.cluster.hosts {
		if g := observer.gossip; observer.isRunning && !h.isPoweredOff && slices.Contains(g.watches, endpoint) {
			h.cluster.network.sendOnce(route{h, observer, channelControl}, 0, func() {
				if observer.gossip == g && !h.isRunning {
					g.ReportRefusal(observer.getTime(), endpoint)
					g.performEffects()
				}
			})
		}
	}
}
