package member

import (
	"cmp"
	"context"
	"errors"
	"net"

	kafkaapi "github.com/quorlog/quorlog/internal/api/kafka"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

func (c Config) validateKafka() error {
	switch {
	case c.KafkaListenAddress == "" && c.KafkaAdvertiseAddress != "":
		return errors.New("--kafka-advertise needs --kafka-listen")
	case c.KafkaListenAddress == "":
		return nil
	case c.Role == service.RoleVoter:
		return errors.New("--kafka-listen does not apply to a voter; set it on gateways and followers")
	}
	if _, _, err := splitAddress("--kafka-listen", c.KafkaListenAddress); err != nil || c.KafkaAdvertiseAddress == "" {
		return err
	}
	return ValidateDestination("--kafka-advertise", c.KafkaAdvertiseAddress)
}

func (s *sockets) bindKafka(config Config) error {
	if config.KafkaListenAddress == "" {
		return nil
	}
	address, err := resolveListenAddress("--kafka-listen", config.KafkaListenAddress, config.CredentialsDirectory != "", config.Retained.listenAddresses)
	if err != nil {
		return err
	}
	if s.kafka, err = net.ListenTCP("tcp", address); err != nil {
		return describeBindError("--kafka-listen", err)
	}
	return nil
}

// getKafkaAddress returns "" without a Kafka listener.
func (s *sockets) getKafkaAddress(config Config) string {
	if s.kafka == nil {
		return ""
	}
	return cmp.Or(config.KafkaAdvertiseAddress, getClientAddress(s.kafka, config.AdvertiseAddress))
}

func (h *Host) serveKafka(ctx context.Context, backend service.Backend, consumers *kafkaapi.ConsumerTracker) {
	if h.sockets.kafka != nil {
		kafkaapi.Serve(ctx, h.wrapListener(h.sockets.kafka), kafkaapi.Config{
			Name: h.Config.Name, Role: h.Config.Role, Backend: backend, Logger: h.Config.Logger, Registry: h.Metrics,
			Store: kafkastate.NewStore(h.State, h.Identity.FeatureLevel), InspectBroker: h.inspectBroker,
			Losses:    &h.kafkaLosses,
			Consumers: consumers, CheckConsumer: h.checkKafkaConsumer, SharedKeys: &h.kafkaSharedKeys,
		})
	}
}

func (h *Host) checkKafkaConsumer(ctx context.Context, address string, key uint64) (isMissing bool, err error) {
	_, err = dialAndSendRequest(ctx, h.Dialer, address, clientproto.Request{Kind: clientproto.KindCheckKafkaConsumer, RoutingKey: key}, &isMissing)
	return isMissing, err
}

func (h *Host) inspectBroker(ctx context.Context, address string) (kafkaapi.BrokerState, error) {
	var discovery clientproto.Discovery
	_, err := h.fetchDocument(ctx, address, clientproto.KindDiscover, &discovery)
	if errors.Is(err, transport.ErrClusterMismatch) {
		return kafkaapi.BrokerState{IsInOtherCluster: true}, nil
	}
	return kafkaapi.BrokerState{HasLeader: discovery.Origin != nil, SharedKeys: discovery.SharedKafkaKeys}, err
}
